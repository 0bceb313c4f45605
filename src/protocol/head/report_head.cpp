#include "protocol/head/report_head.h"

namespace treecast {
namespace {

constexpr Duration kBindingTimeout = 3s;
/// Bindings beyond the plan that a node accepts.
constexpr size_t kMaxSenderAdoptionCount = 2;
constexpr size_t kMaxHeadAdoptionCount = 8;
constexpr size_t kReservedAdoptionCount = 2;
/// Beyond the limit, a node adopts one starved member of each rack, until it has this many more from that site.
constexpr size_t kStarvedAdoptionCount = 2;

}  // namespace

void ReportHead::handle_probe(const Probe& probe, MemberIndex origin, TimePoint now) const {
  const std::optional<HeadState> state = get_state_(now);
  send_state(probe.child_token, origin, state, state && can_adopt(origin, probe.is_starved, now));
}

void ReportHead::handle_request(const Request& request, MemberIndex origin, const Address& source_address,
                                TimePoint now) {
  const Announcement& announcement = context_.get_announcement();
  if (request.revision < announcement.get_revision()) context_.send_offer(origin);
  if (request.revision / Announcement::kRevisionsPerGeneration != announcement.generation) return;

  for (ChildBinding& binding : bindings_) {
    if (binding.get_request().child_token != request.child_token) continue;
    const bool was_confirmed = binding.is_confirmed();
    binding.handle_request(request, now);
    if (was_confirmed || !binding.is_confirmed()) return;
    // The member's earlier binding is a dead process's.
    std::erase_if(bindings_, [&](const ChildBinding& other) {
      return other.get_member() == origin && other.is_confirmed() &&
             other.get_request().child_token != request.child_token;
    });
    return;
  }
  const std::optional<HeadState> state = get_state_(now);
  if (!state || !can_adopt(origin, request.is_starved, now))
    return send_state(request.child_token, origin, state, false);
  const ChildBinding& binding = bindings_.emplace_back(context_, origin, request, now);
  if (source_address != context_.get_address(origin)) foreign_bindings_.push_back(binding.get_parent_token());
}

void ReportHead::handle_unbind(const Unbind& unbind) {
  std::erase_if(bindings_, [&](const auto& binding) { return binding.get_parent_token() == unbind.parent_token; });
}

void ReportHead::poll(PollTimer& timer) {
  // Runs with other polls while data flows, and needs a timer of its own only to expire bindings.
  if (timer.now >= maintenance_time_) {
    maintenance_time_ = timer.now + 10ms;
    remove_stale_bindings(timer.now);
  }
  if (!bindings_.empty()) timer.schedule(maintenance_time_ + 1s);

  for (ChildBinding& binding : bindings_) {
    if (!binding.is_reply_due()) continue;
    const std::optional<HeadState> state = get_state_(timer.now);
    if (!state) return bindings_.clear();  // The children's next requests are refused.
    binding.send_reply(*state, timer.now);
  }
}

const ChildBinding* ReportHead::find_binding(Token parent_token) const {
  const auto binding = std::ranges::find(bindings_, parent_token, &ChildBinding::get_parent_token);
  return binding == bindings_.end() ? nullptr : &*binding;
}

bool ReportHead::has_live_child(MemberIndex member, TimePoint now) const {
  return std::ranges::any_of(bindings_, [&](const ChildBinding& binding) {
    return binding.get_member() == member && binding.is_live(now) &&
           binding.get_request().revision == context_.get_announcement().get_revision();
  });
}

bool ReportHead::is_group_policed(TimePoint now) const {
  int vote_margin = 0;
  for (const ChildBinding& binding : bindings_) {
    if (binding.is_live(now)) vote_margin += binding.get_request().is_group_policed ? 1 : -1;
  }
  return vote_margin > 0;
}

RangeSet ReportHead::find_duplicate_names(TimePoint now) const {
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

bool ReportHead::can_adopt(MemberIndex member, bool is_starved, TimePoint now) const {
  const Plan& plan = context_.topology->plan;
  if (plan.get_parent(kReportStripe, member) == context_.self) return true;
  const std::vector<Member>& members = context_.topology->roster.members;
  size_t adoption_count = 0;
  size_t site_adoption_count = 0;
  bool has_rack_adoption = false;
  for (const ChildBinding& binding : bindings_) {
    const MemberIndex child = binding.get_member();
    const bool is_adopted = child != member && plan.get_parent(kReportStripe, child) != context_.self &&
                            (binding.is_live(now) || binding.get_age(now) < 2 * kHeartbeatInterval);
    if (!is_adopted) continue;
    ++adoption_count;
    site_adoption_count += members[child].site == members[member].site ? 1 : 0;
    has_rack_adoption |= members[child].rack == members[member].rack;
  }
  const size_t max_count = context_.self == kSenderIndex ? kMaxSenderAdoptionCount : kMaxHeadAdoptionCount;
  if (is_starved && !has_rack_adoption && site_adoption_count < max_count + kStarvedAdoptionCount) return true;
  const bool has_reservation = has_reservation_ && has_reservation_(member, now);
  return adoption_count < max_count + (has_reservation ? kReservedAdoptionCount : 0);
}

void ReportHead::send_state(Token child_token, MemberIndex member, const std::optional<HeadState>& state,
                            bool is_accepting) const {
  context_.send(member, Heartbeat{.child_token = child_token,
                                  .is_accepting = is_accepting,
                                  .head = state.value_or(HeadState{}),
                                  .sender = context_.sender});
}

void ReportHead::remove_stale_bindings(TimePoint now) {
  std::erase_if(bindings_, [&](const ChildBinding& binding) { return binding.get_silence(now) > kBindingTimeout; });
  std::erase_if(foreign_bindings_, [&](Token token) { return find_binding(token) == nullptr; });
}

}  // namespace treecast
