#include "protocol/head/repair_head.h"

namespace treecast {
namespace {

constexpr Duration kBindingTimeout = 3s;
constexpr double kPacingHeadroom = 1.15;
/// An overloaded host polls about this rarely, and must still serve back-fill at its spare rate.
constexpr Duration kMaxBackfillCredit = 300ms;
/// Bounds one poll's work, so that a backlog cannot delay heartbeats.
constexpr uint32_t kMaxBatchesPerPoll = 128;
/// Bindings beyond the plan that a node accepts in one stripe.
constexpr size_t kMaxSenderAdoptionCount = 2;
constexpr size_t kMaxHeadAdoptionCount = 8;
constexpr size_t kReservedAdoptionCount = 2;
/// Beyond the limit, a node adopts one starved member of each rack, until it has this many more from that site.
constexpr size_t kStarvedAdoptionCount = 2;

Probe to_probe(const Request& request) {
  return {request.stripe,        request.child_token, request.role,
          request.needed_offset, request.literal_end, request.is_starved};
}

}  // namespace

void RepairHead::handle_probe(const Probe& probe, MemberIndex origin, TimePoint now) const {
  if (probe.stripe >= context_.layout.get_stripe_count()) return;
  const std::optional<HeadState> state = get_state(probe, now);
  send_state(probe, origin, state, state && can_adopt(probe, origin, now));
}

void RepairHead::handle_request(const Request& request, MemberIndex origin, const Address& source_address,
                                TimePoint now) {
  const Announcement& announcement = context_.get_announcement();
  if (request.revision < announcement.get_revision()) context_.send_offer(origin);
  if (request.revision / Announcement::kRevisionsPerGeneration != announcement.generation ||
      request.stripe >= context_.layout.get_stripe_count())
    return;

  for (ChildBinding& binding : bindings_) {
    const Request& previous = binding.get_request();
    if (previous.child_token == request.child_token && previous.stripe == request.stripe) {
      const bool was_confirmed = binding.is_confirmed();
      binding.handle_request(request, now);
      if (was_confirmed || !binding.is_confirmed()) return;
      // The member's earlier binding is a dead process's, whose relay request must not stay in force.
      std::erase_if(bindings_, [&](const ChildBinding& other) {
        const Request& earlier = other.get_request();
        return other.get_member() == origin && other.is_confirmed() && earlier.stripe == request.stripe &&
               earlier.role == request.role && earlier.child_token != request.child_token;
      });
      return;
    }
  }
  const std::optional<HeadState> state = get_state(to_probe(request), now);
  if (!state || !can_adopt(to_probe(request), origin, now)) {
    send_state(to_probe(request), origin, state, false);
    return;
  }
  const ChildBinding& binding = bindings_.emplace_back(context_, origin, request, now);
  if (source_address != context_.get_address(origin)) foreign_bindings_.push_back(binding.get_parent_token());
}

void RepairHead::handle_unbind(const Unbind& unbind) {
  std::erase_if(bindings_, [&](const auto& binding) { return binding.get_parent_token() == unbind.parent_token; });
}

void RepairHead::handle_arrival(Range offsets) {
  for (ChildBinding& binding : bindings_) binding.handle_arrival(offsets);
}

void RepairHead::poll(const ServedLog& log, PollTimer& timer) {
  // Runs with other polls while data flows, and needs a timer of its own only to expire bindings.
  if (timer.now >= maintenance_time_) {
    maintenance_time_ = timer.now + 10ms;
    remove_stale_bindings(timer.now);
    if (!context_.environment.connector) log.reader.set_cache_begin(get_lowest_needed_offset(log, timer.now));
  }
  if (!bindings_.empty()) timer.schedule(maintenance_time_ + 1s);

  send_batches(log, timer);
  for (ChildBinding& binding : bindings_) {
    if (!binding.is_heartbeat_due(timer)) continue;
    const Request& request = binding.get_request();
    if (const std::optional<HeadState> state = get_state(to_probe(request), timer.now)) {
      binding.send_heartbeat(*state, timer.now);
    } else {
      bindings_.clear();  // The children's next requests are refused.
      return;
    }
  }
}

void RepairHead::send_batches(const ServedLog& log, PollTimer& timer) {
  // Children take turns, at the sum of their rates. A run sent to all at once would overflow a shallow queue.
  uint32_t batch_count = 0;
  size_t index = next_child_index_;
  for (size_t idle_count = 0; idle_count < bindings_.size();) {
    index %= bindings_.size();
    const bool is_backfill = bindings_[index].get_request().role == BindingRole::kBackfill;
    const TimePoint ready_time =
        std::max(pacer_.get_ready_time(), is_backfill ? backfill_pacer_.get_ready_time() : kInfinitePast);
    const uint64_t size = bindings_[index++].send_batch(log, ready_time, timer);
    idle_count = size == 0 ? idle_count + 1 : 0;
    if (size == 0) continue;
    next_child_index_ = index;
    if (is_backfill) backfill_pacer_.record_transmission(size, backfill_rate_, timer.now, kMaxBackfillCredit);
    Rate total_rate;
    for (const ChildBinding& binding : bindings_) total_rate = total_rate + binding.get_rate();
    pacer_.record_transmission(size, total_rate * kPacingHeadroom, timer.now);
    if (++batch_count == kMaxBatchesPerPoll) {
      timer.schedule(timer.now);
      return;
    }
  }
}

const ChildBinding* RepairHead::find_binding(Token parent_token) const {
  const auto binding = std::find_if(bindings_.begin(), bindings_.end(),
                                    [&](const auto& other) { return other.get_parent_token() == parent_token; });
  return binding == bindings_.end() ? nullptr : &*binding;
}

bool RepairHead::has_live_child(MemberIndex member, TimePoint now) const {
  return std::any_of(bindings_.begin(), bindings_.end(), [&](const ChildBinding& binding) {
    return binding.get_member() == member && is_live(binding, now) &&
           binding.get_request().revision == context_.get_announcement().get_revision();
  });
}

bool RepairHead::has_child_in_group(TimePoint now) const {
  return std::ranges::any_of(bindings_, [&](const ChildBinding& binding) {
    return is_live(binding, now) && binding.get_request().reception == GroupReception::kFromOther &&
           context_.get_site(binding.get_member()) == context_.get_site(context_.self);
  });
}

RangeSet RepairHead::find_duplicate_names(TimePoint now) const {
  // A multihomed member also sends from another address, but it receives the reply and confirms the binding.
  RangeSet members;
  for (const Token token : foreign_bindings_) {
    const ChildBinding* binding = find_binding(token);
    if (binding != nullptr && !binding->is_confirmed() && binding->get_age(now) - binding->get_silence(now) > 1s) {
      members.insert_value(binding->get_member());
    }
  }
  return members;
}

std::optional<HeadState> RepairHead::get_state(const Probe& probe, TimePoint now) const {
  std::optional<HeadState> state = get_state_(probe, now);
  if (!state) return state;
  state->relay_count = std::count_if(bindings_.begin(), bindings_.end(), [&](const ChildBinding& binding) {
    const Request& request = binding.get_request();
    const bool is_heavy = binding.get_rate() * (2.0 * context_.layout.get_stripe_count()) > context_.sender.rate;
    return request.is_relay && is_heavy && request.flow_limit > 0 && binding.get_silence(now) < kLivenessTimeout;
  });
  return state;
}

bool RepairHead::can_adopt(const Probe& probe, MemberIndex member, TimePoint now) const {
  const StripeIndex stripe = probe.stripe;
  const Plan& plan = context_.topology->plan;
  if (plan.get_parent(stripe, member) == context_.self) return true;
  const std::vector<Member>& members = context_.topology->roster.members;
  size_t adoption_count = 0;
  size_t site_adoption_count = 0;
  bool has_rack_adoption = false;
  for (const ChildBinding& binding : bindings_) {
    const Request& request = binding.get_request();
    const MemberIndex child = binding.get_member();
    const bool is_adopted = request.stripe == stripe && request.role == probe.role && child != member &&
                            (is_live(binding, now) || binding.get_age(now) < 2 * kHeartbeatInterval) &&
                            plan.get_parent(stripe, child) != context_.self;
    if (!is_adopted) continue;
    ++adoption_count;
    site_adoption_count += members[child].site == members[member].site ? 1 : 0;
    has_rack_adoption |= members[child].rack == members[member].rack;
  }
  const size_t max_count = context_.self == kSenderIndex ? kMaxSenderAdoptionCount : kMaxHeadAdoptionCount;
  if (probe.is_starved && !has_rack_adoption && site_adoption_count < max_count + kStarvedAdoptionCount) return true;
  const bool has_reservation = probe.role == BindingRole::kReport && has_reservation_ && has_reservation_(member, now);
  return adoption_count < max_count + (has_reservation ? kReservedAdoptionCount : 0);
}

void RepairHead::send_state(const Probe& probe, MemberIndex member, const std::optional<HeadState>& state,
                            bool is_accepting) const {
  context_.send(member, Heartbeat{.stripe = probe.stripe,
                                  .child_token = probe.child_token,
                                  .is_accepting = is_accepting,
                                  .head = state.value_or(HeadState{}),
                                  .sender = context_.sender});
}

void RepairHead::remove_stale_bindings(TimePoint now) {
  std::erase_if(bindings_, [&](const ChildBinding& binding) { return binding.get_silence(now) > kBindingTimeout; });
  std::erase_if(foreign_bindings_, [&](Token token) { return find_binding(token) == nullptr; });
}

Offset RepairHead::get_lowest_needed_offset(const ServedLog& log, TimePoint now) const {
  // A child that is further behind is served from disk, so that it does not keep the cache full.
  const Offset end = std::min(log.end, log.reader.get_available().get_upper_bound());
  const uint64_t max_distance = std::max(context_.sender.rate.get_byte_count(1s), 32 * context_.layout.get_run_size());
  Offset lowest = end;
  for (const ChildBinding& binding : bindings_) {
    const Offset needed_offset = binding.get_request().needed_offset;
    if (is_live(binding, now) && needed_offset < lowest && end - needed_offset <= max_distance) lowest = needed_offset;
  }
  return lowest;
}

}  // namespace treecast
