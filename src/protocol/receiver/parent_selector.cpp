#include "protocol/receiver/parent_selector.h"

#include <utility>

#include "protocol/head/announcer.h"

namespace treecast {
namespace {

/// Backups are probed from kSuspicionTimeout on, so that one is ready at kParentTimeout.
constexpr Duration kSuspicionTimeout = 400ms;
constexpr Duration kParentTimeout = 700ms;
/// A parent that is cut off upward keeps its children this long, while it or an ancestor searches.
constexpr Duration kDetachmentTimeout = 2500ms;
constexpr Duration kReportLossLifetime = 1s;
constexpr Duration kProbeInterval = 70ms;
/// How long a more preferred candidate's reply is awaited.
constexpr Duration kReplyTimeout = 200ms;
constexpr Duration kSearchDuration = 600ms;
constexpr Duration kImprovementInterval = 1900ms;
constexpr Duration kMinHealthyTime = 5s;
constexpr size_t kFirstProbedCount = 5;
constexpr int kSiteDistance = 2;
constexpr uint32_t kSiteSearchCount = 3;
constexpr uint32_t kExpirySearchCount = 4;

bool holds_needed_bytes(const HeadState& head, const ParentRequirement& requirement) {
  return requirement.needed_offset && head.available.contains(*requirement.needed_offset);
}

/// True if the head holds the needed bytes or is fetching them.
bool can_supply(const HeadState& head, const ParentRequirement& requirement) {
  return !requirement.needed_offset ||
         Range{head.available.begin, head.window_end}.contains(*requirement.needed_offset);
}

/// A head that is later in the stripe's order may be a descendant, unless it has its own path to the sender.
bool is_independent(const HeadState& head, const ParentRequirement& requirement) {
  return head.is_attached || holds_needed_bytes(head, requirement);
}

bool is_too_slow(const HeadState& head, const ParentRequirement& requirement) {
  return head.is_slow && !requirement.tolerates_slow_parent;
}

}  // namespace

bool ParentSelector::handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now) {
  if (heartbeat.child_token != probe_token_) return false;
  context_.probe_limiter.record_reply(origin, now);
  for (Candidate& candidate : candidates_) {
    if (candidate.node != origin) continue;
    candidate.is_accepting = heartbeat.is_accepting;
    candidate.state = heartbeat.head;
    candidate.reply_time = now;
  }
  return true;
}

std::optional<MemberIndex> ParentSelector::poll(const ParentBinding& binding, const ParentRequirement& requirement,
                                                TimePoint now) {
  const Problem problem = diagnose_parent(binding, requirement, now);
  if (std::exchange(needed_offset_, requirement.needed_offset) != requirement.needed_offset) trimmed_search_count_ = 0;
  if (problem != unsolved_problem_) {
    const bool is_same_search = unsolved_problem_ == Problem::kSuspected && problem == Problem::kDead;
    if (!is_same_search) search_start_time_.reset();
    unsolved_problem_ = problem;
    failed_search_count_ = declined_search_count_ = 0;
  }
  if (problem == Problem::kNone) return std::nullopt;
  if (!search_start_time_) {
    const Duration backoff =
        kHeartbeatInterval * (1 << std::min(failed_search_count_, requirement.is_dormant ? 6U : 4U));
    const bool is_optional = problem == Problem::kUnplanned && !is_out_of_order(binding.get_parent());
    if (now < search_end_time_ + (is_optional ? kImprovementInterval : backoff)) return std::nullopt;
    if (is_load_symptom(problem) && !context_.probe_limiter.allow_optional_search(now)) return std::nullopt;
    load_candidates();
    search_start_time_ = now;
  }

  std::optional<MemberIndex> selected = select_candidate(binding, problem, requirement, now);
  if (!selected && now - probe_time_ >= kProbeInterval + std::max<Duration>(probe_time_ - *search_start_time_, 0s)) {
    probe_time_ = now;
    send_probes(binding, problem, now);
  }
  if (problem == Problem::kSuspected) return std::nullopt;
  if (!selected) {
    if (now - *search_start_time_ < kSearchDuration + get_delay_allowance(binding)) return std::nullopt;
    selected = finish_search(binding, problem, requirement, now);
  }
  search_start_time_.reset();
  search_end_time_ = now;
  is_parent_distrusted_ = false;
  if (selected) {
    constexpr std::array kCauses{"",
                                 "is not the planned parent",
                                 "has a congested path",
                                 "is cut off from the sender",
                                 "is slow",
                                 "does not deliver",
                                 "may have sent corrupt data",
                                 "lacks the needed data",
                                 "",
                                 "does not accept or answer requests"};
    context_.write_log(LogLevel::kInfo, "stripe {}: binding to {} because {} {}", stripe_, context_.get_name(*selected),
                       context_.get_name(binding.get_parent()), kCauses.at(static_cast<size_t>(problem)));
    detachment_ = shortage_ = slowness_ = congestion_ = {};
    if (is_load_symptom(problem)) congestion_count_ = std::min(congestion_count_ + 1, 6U);
    for (Candidate& candidate : candidates_) candidate.health = {};
  }
  return selected;
}

bool ParentSelector::is_out_of_order(MemberIndex parent) const {
  return std::any_of(candidates_.begin(), candidates_.end(),
                     [&](const Candidate& candidate) { return candidate.node == parent && candidate.is_out_of_order; });
}

bool ParentSelector::is_data_expired() const { return trimmed_search_count_ >= kExpirySearchCount; }

ParentSelector::Problem ParentSelector::diagnose_parent(const ParentBinding& binding,
                                                        const ParentRequirement& requirement, TimePoint now) {
  const Duration silence = binding.get_silence(now) - get_delay_allowance(binding);
  if (binding.get_state() == ParentBinding::State::kRefused || silence >= kParentTimeout) return Problem::kDead;
  if (silence >= kSuspicionTimeout) return Problem::kSuspected;
  if (binding.get_state() != ParentBinding::State::kBound) return Problem::kNone;

  const HeadState& head = binding.get_head_state();
  const bool is_detached = !head.is_attached || now - report_loss_time_ < kReportLossLifetime;
  const Duration detached_time = detachment_.update(is_detached && context_.is_active(), now);
  // The parent's state is up to one heartbeat old, in which a fast receiver can pass the parent's former window.
  if (shortage_.update(!can_supply(head, requirement), now) > 3 * kHeartbeatInterval) return Problem::kUnsuitable;
  if (!is_independent(head, requirement) && is_out_of_order(binding.get_parent())) return Problem::kUnsuitable;
  if (is_parent_distrusted_) return Problem::kCorrupt;
  if (requirement.is_stalled) return Problem::kStalled;
  if (detached_time >= kDetachmentTimeout) return Problem::kDetached;
  if (slowness_.update(is_too_slow(head, requirement), now) > 2s * congestion_count_) return Problem::kSlow;
  // The children of an overloaded parent leave at different times, so that the rest can stay.
  const Duration congestion_timeout = kHeartbeatInterval * (2 + probe_token_ / 2 % 12) * (1 << congestion_count_);
  if (congestion_.update(requirement.is_path_congested, now) > congestion_timeout) return Problem::kCongested;
  const bool is_planned = binding.get_parent() == context_.topology->plan.get_parent(stripe_, context_.self);
  return is_planned ? Problem::kNone : Problem::kUnplanned;
}

bool ParentSelector::is_solution(const Candidate& candidate, Problem problem, const ParentRequirement& requirement) {
  const HeadState& head = candidate.state;
  if (!candidate.is_accepting || !can_supply(head, requirement)) return false;
  if (problem == Problem::kStalled || problem == Problem::kCorrupt) return holds_needed_bytes(head, requirement);
  if (candidate.is_out_of_order && problem >= Problem::kSuspected) return is_independent(head, requirement);
  if (candidate.is_out_of_order) return problem > Problem::kSlow && holds_needed_bytes(head, requirement);
  if (problem <= Problem::kSlow && !head.is_attached) return false;
  // An orphan takes the nearest parent, even a slow one; a later search, within the site, looks for a faster one.
  return problem == Problem::kDetached || problem >= Problem::kSuspected || !is_too_slow(head, requirement);
}

std::optional<MemberIndex> ParentSelector::select_candidate(const ParentBinding& binding, Problem problem,
                                                            const ParentRequirement& requirement, TimePoint now) const {
  if (problem == Problem::kUnplanned) return std::nullopt;
  const std::vector<Member>& members = context_.topology->roster.members;
  const MemberIndex parent = binding.get_parent();
  // A stall further up times out in the whole subtree at once. The site's entry gets time to resolve it for all.
  // The same holds when other sites answer again after the whole site was cut off.
  const bool is_ancestor_stalled =
      problem == Problem::kStalled && !holds_needed_bytes(binding.get_head_state(), requirement);
  // A member that the sender has told of its missing reports must not wait, or it could be ejected.
  const bool is_unreported = now - report_loss_time_ < kDetachmentTimeout;
  const bool was_site_cut_off = problem == Problem::kDetached && failed_search_count_ > 0;
  const bool awaits_ancestor =
      (is_ancestor_stalled || was_site_cut_off) && !is_unreported && declined_search_count_ < kSiteSearchCount;
  int max_distance = awaits_ancestor ? std::max(kSiteDistance, get_distance(parent)) : get_distance(kSenderIndex);
  for (const Candidate& candidate : candidates_) {
    if (candidate.node == parent) continue;
    // While the site has another candidate, load is no reason to bring a second copy into it.
    if (is_load_symptom(problem) && get_distance(candidate.node) <= kSiteDistance)
      max_distance = std::min(max_distance, kSiteDistance);
    if (!has_replied(candidate)) {
      if (now - *search_start_time_ < kReplyTimeout) return std::nullopt;
      continue;
    }
    if (get_distance(candidate.node) <= max_distance && is_solution(candidate, problem, requirement)) {
      return candidate.node;
    }
    // Two slow hosts point to a shared link. A parent beyond it would add a second copy to that link.
    if (problem == Problem::kSlow && candidate.state.is_slow && parent != kSenderIndex &&
        candidate.node != kSenderIndex && members[candidate.node].host != members[parent].host) {
      max_distance = std::min(max_distance, std::max(get_distance(candidate.node), get_distance(parent)));
    }
  }
  return std::nullopt;
}

std::optional<MemberIndex> ParentSelector::select_improvement(MemberIndex parent, const ParentRequirement& requirement,
                                                              TimePoint now) {
  const Duration min_healthy_time = is_out_of_order(parent) ? 0s : kMinHealthyTime * (1 << 2 * congestion_count_);
  for (Candidate& candidate : candidates_) {
    if (candidate.node == parent || candidate.is_out_of_order) break;
    const bool is_healthy =
        has_replied(candidate) && is_solution(candidate, Problem::kUnplanned, requirement) &&
        candidate.state.available.end + requirement.lag_allowance >= requirement.needed_offset.value_or(0);
    if (candidate.health.update(is_healthy, now) >= min_healthy_time && is_healthy) return candidate.node;
  }
  return std::nullopt;
}

std::optional<MemberIndex> ParentSelector::finish_search(const ParentBinding& binding, Problem problem,
                                                         const ParentRequirement& requirement, TimePoint now) {
  ++failed_search_count_;
  if (problem == Problem::kUnplanned) return select_improvement(binding.get_parent(), requirement, now);
  const bool has_declined = std::any_of(candidates_.begin(), candidates_.end(), [&](const Candidate& candidate) {
    return has_replied(candidate) && is_solution(candidate, problem, requirement);
  });
  declined_search_count_ += has_declined ? 1 : 0;
  const bool is_trimmed = std::any_of(candidates_.begin(), candidates_.end(), [&](const Candidate& candidate) {
    return has_replied(candidate) && candidate.state.available.begin > requirement.needed_offset.value_or(kMaxOffset);
  });
  const bool is_retained = std::any_of(candidates_.begin(), candidates_.end(), [&](const Candidate& candidate) {
    return has_replied(candidate) && holds_needed_bytes(candidate.state, requirement);
  });
  trimmed_search_count_ = is_trimmed && !is_retained ? trimmed_search_count_ + 1 : 0;

  // A new binding probes the packet size again, which recovers from a path whose MTU has shrunk.
  if (problem == Problem::kStalled && holds_needed_bytes(binding.get_head_state(), requirement)) {
    return binding.get_parent();
  }
  if (problem != Problem::kDead && !is_out_of_order(binding.get_parent())) return std::nullopt;
  // A parent that cannot supply data still carries reports.
  for (const Candidate& candidate : candidates_) {
    if (has_replied(candidate) && candidate.is_accepting && !candidate.is_out_of_order) return candidate.node;
  }
  const MemberIndex planned_parent = candidates_.front().node;
  return binding.get_parent() == planned_parent ? std::nullopt : std::optional(planned_parent);
}

void ParentSelector::send_probes(const ParentBinding& binding, Problem problem, TimePoint now) {
  const bool is_widened = now - *search_start_time_ >= kReplyTimeout && problem != Problem::kSlow;
  // When the whole tree is cut off or stalled, only the members next to the root, and a few others, ask the sender.
  constexpr size_t kSenderProberCount = 3;
  // At start-up, thousands await a first reply from a parent that lacks the roster. Their share grows as searches fail.
  constexpr uint64_t kUnansweredProberCount = 128;
  const bool is_unanswered = binding.get_state() == ParentBinding::State::kRequested;
  uint64_t prober_count =
      is_unanswered ? kUnansweredProberCount << std::min(failed_search_count_, 16U) : kMaxMemberCount;
  if (problem <= Problem::kStalled) prober_count = kSenderProberCount;
  for (size_t index = 0; index < candidates_.size(); ++index) {
    const Candidate& candidate = candidates_[index];
    if (problem == Problem::kUnplanned && candidate.node == binding.get_parent()) return;
    if (!is_widened && (candidate.is_out_of_order || index >= kFirstProbedCount)) return;
    if (candidate.is_out_of_order && problem <= Problem::kSlow) return;
    if (candidate.node == kSenderIndex && index > kSenderProberCount) {
      const bool is_drawn = context_.environment.generate_random() % context_.get_member_count() < prober_count;
      if (!is_widened || !is_drawn) continue;
    }
    if (!has_replied(candidate) && context_.probe_limiter.allow_probe(candidate.node, now)) {
      context_.send(candidate.node, Probe{stripe_, probe_token_});
    }
  }
}

void ParentSelector::load_candidates() {
  if (!candidates_.empty()) return;
  const Plan& plan = context_.topology->plan;
  const auto add_candidate = [&](MemberIndex node) {
    const bool is_new = std::none_of(candidates_.begin(), candidates_.end(),
                                     [&](const Candidate& candidate) { return candidate.node == node; });
    if (is_new) candidates_.push_back({node, node != kSenderIndex && !plan.precedes(stripe_, node, context_.self)});
  };
  add_candidate(plan.get_parent(stripe_, context_.self));
  for (const MemberIndex backup : plan.get_backup_parents(stripe_, context_.self)) add_candidate(backup);
  for (const MemberIndex neighbour : find_neighbours(*context_.topology, context_.self)) add_candidate(neighbour);
  const auto get_sort_key = [&](const Candidate& candidate) {
    return std::tuple(candidate.is_out_of_order, candidate.node == kSenderIndex, get_distance(candidate.node));
  };
  std::stable_sort(candidates_.begin() + 1, candidates_.end(), [&](const Candidate& left, const Candidate& right) {
    return get_sort_key(left) < get_sort_key(right);
  });
}

Duration ParentSelector::get_delay_allowance(const ParentBinding& binding) const {
  // Stripe 0 carries the reports, so its failover must end before the sender may eject a silent member.
  const Duration allowance = 2 * binding.get_round_trip_time();
  return stripe_ == 0 ? std::min<Duration>(allowance, 800ms) : allowance;
}

int ParentSelector::get_distance(MemberIndex node) const {
  if (node == kSenderIndex) return 3;
  const Member& self = context_.topology->roster.members[context_.self];
  const Member& other = context_.topology->roster.members[node];
  return int{self.host != other.host} + int{self.rack != other.rack} + int{self.site != other.site};
}

}  // namespace treecast
