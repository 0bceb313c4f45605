#include "protocol/receiver/parent_selector.h"

#include <utility>

#include "protocol/backoff.h"

namespace treecast {
namespace {

constexpr Duration kSilenceTimeout = 500ms;
/// Longer than a failover further up the tree.
constexpr Duration kStallTimeout = 1200ms;
/// A stall or a lost path to the sender times out in a whole subtree at once. Its top gets this long to resolve it.
constexpr Duration kSubtreeTimeout = 2500ms;
/// A longer round trip is a queue. Also bounds the allowance of reports, which must fail over before an ejection.
constexpr Duration kMaxRoundTripTime = 800ms;

constexpr Duration kProbeInterval = 70ms;
/// A search probes the nearest candidates for this many rounds, and if none is good, all for as many again.
constexpr uint32_t kProbeRoundCount = 2;
constexpr size_t kNearCandidateCount = 6;
constexpr Duration kMaxSearchInterval = 1600ms;
constexpr Duration kHoldDownTime = 2000ms;
constexpr Duration kMaxHoldDownTime = 30s;
/// After a move from a slow path, the next one is tolerated for at most this long: well within the 10 s stall limit.
constexpr Duration kMaxSlowPathTime = 4s;
constexpr uint32_t kExpirySearchCount = 4;
/// The members that probe the sender at first, if the whole fleet finds all of its predecessors silent.
constexpr uint64_t kOrphanedProberCount = 128;
/// The same if they are only slow or ejected. They still deliver, so this count does not grow.
constexpr uint64_t kPoorParentProberCount = 64;

Duration compute_delay_allowance(const ParentBinding& binding, BindingRole role) {
  const Duration allowance = 2 * binding.get_round_trip_time();
  return role == BindingRole::kReport ? std::min(allowance, kMaxRoundTripTime) : allowance;
}

}  // namespace

bool ParentSelector::handle_reply(const Heartbeat& heartbeat, MemberIndex origin, const ParentRequirement& requirement,
                                  TimePoint now) {
  if (heartbeat.child_token != probe_token_) return false;
  context_.probe_limiter.record_reply(origin, now);
  const auto candidate = std::ranges::find(candidates_, origin, &ParentCandidate::node);
  if (candidate == candidates_.end()) return true;
  if (candidate->first_probe_time && !candidate->reply)
    candidate->reply_delay = std::min(now - *candidate->first_probe_time, kMaxRoundTripTime);
  candidate->reply = heartbeat.head;
  candidate->fitness = heartbeat.is_accepting ? requirement.assess_head(heartbeat.head, candidate->distance,
                                                                        candidate->is_out_of_order, false)
                                              : Fitness::kUnusable;
  return true;
}

std::optional<MemberIndex> ParentSelector::poll(const ParentBinding& binding, const ParentRequirement& requirement,
                                                TimePoint now) {
  const Inputs inputs{binding, requirement, now};
  if (std::exchange(needed_offset_, requirement.needed_offset) != requirement.needed_offset) trimmed_search_count_ = 0;
  if (const Problem previous = std::exchange(problem_, diagnose_parent(inputs)); problem_ != previous) {
    // An intermittent parent alternates between problems, which must not keep a search from ending.
    if (std::min(problem_, previous) < Problem::kUnfit) search_.reset();
    failed_search_count_ = 0;
    if (problem_ >= Problem::kUnfit && problem_ > previous) search_time_ = now;
  }
  if (problem_ == Problem::kNone || (!search_ && !start_search(inputs))) return std::nullopt;

  const bool is_answered =
      std::ranges::all_of(candidates_, [](const auto& entry) { return !entry.first_probe_time || entry.reply; });
  // Reports must move before an ejection, however late their parent's last answer was.
  const Duration round_time = kProbeInterval + (role_ == BindingRole::kReport ? 0s : binding.get_round_trip_time());
  if (!is_answered && now - search_->probe_time < round_time) return std::nullopt;
  uint32_t& round_count = search_->round_count;
  if (is_answered) round_count += (kProbeRoundCount - round_count % kProbeRoundCount) % kProbeRoundCount;
  if (round_count > 0 && round_count % kProbeRoundCount == 0) {
    const ParentCandidate& best = find_best_candidate(inputs);
    if (problem_ == Problem::kImprovable || get_fitness(best, inputs) == Fitness::kGood)
      return finish_search(best, inputs);
    if (round_count > kProbeRoundCount) return is_reply_expected(now) ? std::nullopt : finish_search(best, inputs);
  }
  send_probes(inputs);
  return std::nullopt;
}

bool ParentSelector::is_data_expired() const { return trimmed_search_count_ >= kExpirySearchCount; }

ParentSelector::Problem ParentSelector::diagnose_parent(const Inputs& inputs) {
  using enum Problem;
  const auto& [binding, requirement, now] = inputs;
  const Duration allowance = compute_delay_allowance(binding, role_);
  const Duration unfit_time = unfitness_.update(parent_fitness_ != Fitness::kGood, now);
  if (binding.get_state() == ParentBinding::State::kRefused ||
      binding.get_silence(now) >= kSilenceTimeout + allowance) {
    return kSilent;
  }
  if (binding.get_state() != ParentBinding::State::kBound) return kNone;
  if (is_distrusted_) return kDistrusted;
  if (requirement.stall_time >= kStallTimeout + 2 * allowance) return kStalled;
  const bool awaits_ancestors = role_ == BindingRole::kReport && !is_parent_out_of_order_;
  if (unfit_time > (awaits_ancestors ? kSubtreeTimeout : 0s)) return kUnfit;
  // What the parent says of itself is as old as the queue in front of it is long.
  const bool is_own_queue = requirement.is_slow && requirement.is_striped;
  if (binding.get_latest_round_trip_time() > kMaxRoundTripTime && !is_own_queue) return kUnfit;
  if (now >= slow_path_end_ && requirement.is_path_slow) return kSlowPath;
  return is_improvable(inputs) ? kImprovable : kNone;
}

bool ParentSelector::is_improvable(const Inputs& inputs) const {
  const MemberIndex parent = inputs.binding.get_parent();
  const MemberIndex self = context_.self;
  if (parent != context_.topology->plan.get_parent(stripe_, self)) return true;
  // Any nearer member may hold old bytes. The roster is sorted by location, so the nearest one is adjacent in it.
  return inputs.requirement.is_behind && std::ranges::any_of(std::array{self - 1, self + 1}, [&](MemberIndex other) {
           return other < context_.get_member_count() &&
                  compute_distance(context_, other) < compute_distance(context_, parent);
         });
}

bool ParentSelector::start_search(const Inputs& inputs) {
  if (inputs.now < search_time_) return false;
  // A parent's children see its overload together. About two leave at a time.
  if (problem_ == Problem::kSlowPath && draw_fraction() * inputs.binding.get_head_state().relay_count > 2) {
    schedule_search(kSilenceTimeout, inputs.now);
    return false;
  }
  if (candidates_.empty()) candidates_ = list_parent_candidates(context_, stripe_);
  for (ParentCandidate& candidate : candidates_) {
    candidate.first_probe_time.reset();
    candidate.reply.reset();
    candidate.fitness = Fitness::kUnusable;
  }
  search_.emplace(Search{});
  return true;
}

bool ParentSelector::is_reply_expected(TimePoint now) const {
  return std::ranges::any_of(candidates_, [&](const ParentCandidate& candidate) {
    return candidate.first_probe_time && !candidate.reply &&
           now < *candidate.first_probe_time + candidate.reply_delay + kProbeRoundCount * kProbeInterval;
  });
}

void ParentSelector::send_probes(const Inputs& inputs) {
  const MemberIndex parent = inputs.binding.get_parent();
  const Distance parent_distance = compute_distance(context_, parent);
  const bool is_wide = search_->round_count++ >= kProbeRoundCount;
  search_->probe_time = inputs.now;
  const bool is_overloaded =
      inputs.requirement.is_relay && compute_overload(inputs.binding.get_head_state().relay_count) > 0;
  std::array<size_t, 2> near_counts{};  // Of predecessors, and of out-of-order nodes.
  const auto should_probe = [&](const ParentCandidate& candidate) {
    if (&candidate == &candidates_.front()) return true;
    if (candidate.node == kSenderIndex) return is_wide && should_probe_sender(inputs);
    if (is_wide) return true;
    if (candidate.is_out_of_order && !inputs.requirement.is_behind) return false;
    const bool may_be_better = problem_ != Problem::kImprovable || candidate.distance < parent_distance ||
                               (candidate.distance == parent_distance && (is_overloaded || parent == kSenderIndex));
    return may_be_better && near_counts.at(candidate.is_out_of_order ? 1 : 0)++ < kNearCandidateCount;
  };
  for (ParentCandidate& candidate : candidates_) {
    if (candidate.node != parent && (should_probe(candidate) || candidate.first_probe_time) && !candidate.reply) {
      candidate.first_probe_time = candidate.first_probe_time.value_or(inputs.now);
      if (!context_.probe_limiter.allow_probe(candidate.node, inputs.now)) continue;
      context_.send(candidate.node, Probe{stripe_, probe_token_, role_, inputs.requirement.needed_offset.value_or(0),
                                          inputs.requirement.literal_end});
    }
  }
}

// When the whole tree is cut off or stalled, only the members next to the root, and a few others, ask the sender.
bool ParentSelector::should_probe_sender(const Inputs& inputs) const {
  const auto sender = std::ranges::find(candidates_, kSenderIndex, &ParentCandidate::node);
  if (sender - candidates_.begin() <= 3 || (role_ == BindingRole::kReport && is_distrusted_)) return true;
  const bool is_subtree_problem = role_ == BindingRole::kReport || problem_ == Problem::kStalled;
  Fitness fitness = Fitness::kUnusable;
  for (const ParentCandidate& predecessor : std::span(candidates_.begin(), sender))
    fitness = std::min(fitness, is_subtree_problem ? predecessor.fitness : get_fitness(predecessor, inputs));
  uint64_t prober_count = fitness == Fitness::kPoor && !is_subtree_problem ? kPoorParentProberCount : 3;
  if (fitness == Fitness::kUnusable) prober_count = kOrphanedProberCount << std::min(failed_search_count_, 16U);
  return context_.environment.generate_random() % context_.get_member_count() < prober_count;
}

Fitness ParentSelector::get_fitness(const ParentCandidate& candidate, const Inputs& inputs) const {
  const auto& [binding, requirement, now] = inputs;
  if (candidate.node == binding.get_parent()) {
    const bool is_faulty = problem_ > Problem::kStalled ||
                           (problem_ == Problem::kStalled && requirement.is_held_by(binding.get_head_state()));
    if (is_faulty) return Fitness::kUnusable;
    const bool is_overloaded =
        problem_ == Problem::kSlowPath && compute_overload(binding.get_head_state().relay_count) > 0;
    return problem_ == Problem::kImprovable || is_overloaded ? Fitness::kGood
                                                             : std::max(parent_fitness_, Fitness::kPoor);
  }
  if (problem_ == Problem::kStalled && candidate.reply && candidate.fitness != Fitness::kUnusable) {
    const bool leaves_site =
        candidate.distance > std::max(Distance::kSite, compute_distance(context_, binding.get_parent()));
    const bool is_too_early = leaves_site && requirement.stall_time < kStallTimeout + kSubtreeTimeout;
    if (is_too_early || !requirement.is_held_by(*candidate.reply)) return Fitness::kUnusable;
    return now < candidate.hold_down_end ? Fitness::kPoor : Fitness::kGood;
  }
  return now < candidate.hold_down_end ? std::max(candidate.fitness, Fitness::kPoor) : candidate.fitness;
}

uint32_t ParentSelector::compute_overload(uint32_t relay_count) const {
  const PlanParameters& plan = context_.get_announcement().plan;
  return relay_count - std::min(relay_count, std::max(plan.stripe_count, plan.max_children));
}

const ParentCandidate& ParentSelector::find_best_candidate(const Inputs& inputs) const {
  const auto compute_cost = [&](const ParentCandidate& candidate) {
    const bool is_parent = candidate.node == inputs.binding.get_parent();
    const bool is_planned = &candidate == &candidates_.front();
    const Fitness fitness = get_fitness(candidate, inputs);
    const HeadState head = is_parent ? inputs.binding.get_head_state() : candidate.reply.value_or(HeadState{});
    // Among poor nodes, one that can serve the child now is better, and no other difference is worth a move.
    const bool is_idle = fitness != Fitness::kGood &&
                         !(role_ == BindingRole::kReport ? head.is_attached : inputs.requirement.is_held_by(head));
    const bool is_lateral = fitness != Fitness::kGood && !is_parent;
    // A member whose reports the sender lacks has no time to try a parent that works only now and then.
    const bool is_direct = role_ == BindingRole::kReport && is_distrusted_ && candidate.node == kSenderIndex;
    const uint32_t overload =
        inputs.requirement.is_relay && !is_planned ? compute_overload(head.relay_count + (is_parent ? 0 : 1)) : 0;
    // Fewer members can use a later node, so passing an overload on to it frees a slot for the others.
    const bool frees_parent = overload > 0 && !is_parent && candidate.node != kSenderIndex &&
                              inputs.binding.get_parent() != kSenderIndex &&
                              context_.topology->plan.precedes(stripe_, inputs.binding.get_parent(), candidate.node);
    return std::tuple(fitness, is_idle, is_lateral, !is_direct, fitness == Fitness::kGood ? 0 : candidate.fault_count,
                      candidate.distance, head.is_slow, candidate.node == kSenderIndex && !is_planned, overload,
                      !is_planned, !frees_parent, !is_parent);
  };
  return *std::ranges::min_element(candidates_, {}, compute_cost);
}

std::optional<MemberIndex> ParentSelector::finish_search(const ParentCandidate& best, const Inputs& inputs) {
  ParentCandidate& parent = *std::ranges::find(candidates_, inputs.binding.get_parent(), &ParentCandidate::node);
  // Without any usable node, a member waits at its planned parent.
  const bool has_option = get_fitness(best, inputs) != Fitness::kUnusable;
  const ParentCandidate* selected =
      has_option ? &best : (problem_ == Problem::kSilent || is_parent_out_of_order_ ? &candidates_.front() : &parent);
  if (selected == &parent && inputs.binding.get_state() != ParentBinding::State::kRefused) selected = nullptr;
  count_trimmed_search(inputs);
  search_.reset();
  is_distrusted_ = false;
  const Duration max_interval = inputs.requirement.is_dormant ? 4 * kMaxSearchInterval : kMaxSearchInterval;
  schedule_search(compute_backoff(2 * kHeartbeatInterval, max_interval, failed_search_count_++), inputs.now);
  if (selected == nullptr) return std::nullopt;
  if (problem_ == Problem::kSlowPath)
    slow_path_end_ = inputs.now + compute_backoff(kHoldDownTime, kMaxSlowPathTime, slow_path_count_++);

  constexpr std::array kPredicates{"",
                                   "is not the nearest or least loaded",
                                   "has a slow path",
                                   "is slow, behind or cut off",
                                   "does not deliver",
                                   "may have corrupted data or lost reports",
                                   "does not accept or answer requests"};
  context_.write_log(LogLevel::kInfo, "{} stripe {}: binding to {} because {} {}", to_string(role_), stripe_,
                     context_.get_name(selected->node), context_.get_name(parent.node),
                     kPredicates.at(static_cast<size_t>(problem_)));
  if (problem_ != Problem::kImprovable && problem_ != Problem::kUnfit) {
    if (inputs.now - parent.hold_down_end > kMaxHoldDownTime) parent.fault_count = 0;
    parent.hold_down_end = inputs.now + compute_backoff(kHoldDownTime, kMaxHoldDownTime, parent.fault_count++);
  }
  is_parent_out_of_order_ = selected->is_out_of_order;
  parent_fitness_ = Fitness::kGood;
  return selected->node;
}

void ParentSelector::count_trimmed_search(const Inputs& inputs) {
  const ParentRequirement& requirement = inputs.requirement;
  const HeadState parent = problem_ == Problem::kSilent ? HeadState{} : inputs.binding.get_head_state();
  bool is_trimmed = parent.available.begin > requirement.needed_offset.value_or(kMaxOffset);
  bool is_retained = requirement.is_held_by(parent);
  for (const ParentCandidate& candidate : candidates_) {
    if (!candidate.reply) continue;
    is_trimmed |= candidate.reply->available.begin > requirement.needed_offset.value_or(kMaxOffset);
    is_retained |= requirement.is_held_by(*candidate.reply);
  }
  trimmed_search_count_ = is_trimmed && !is_retained ? trimmed_search_count_ + 1 : 0;
}

// Siblings that searched together would all move to the same node.
void ParentSelector::schedule_search(Duration interval, TimePoint now) {
  search_time_ = now + from_seconds(to_seconds(interval) * (0.5 + draw_fraction()));
}

double ParentSelector::draw_fraction() const {
  return static_cast<double>(context_.environment.generate_random() % 1024) / 1024;
}

}  // namespace treecast
