#include "protocol/receiver/parent_selector.h"

#include <utility>

namespace treecast {
namespace {

using enum ParentProblem;

constexpr Duration kProbeInterval = 70ms;
/// How long a more preferred candidate's reply is awaited.
constexpr Duration kReplyTimeout = 200ms;
constexpr Duration kSearchDuration = 600ms;
constexpr Duration kImprovementInterval = 2300ms;
/// How long load balancing avoids a parent that was too slow.
constexpr Duration kSlownessMemory = 10min;
constexpr size_t kFirstProbedCount = 5;
constexpr uint32_t kSiteSearchCount = 3;
constexpr uint32_t kExpirySearchCount = 4;
/// A slow parent's children leave together, so one candidate may get several. They spread out afterwards.
constexpr uint32_t kMaxSiblingAdoptionCount = 3;
/// When the whole tree is cut off or stalled, only the members next to the root, and a few others, ask the sender.
constexpr size_t kSenderProberCount = 3;
/// At start-up, thousands await a first reply from a parent that lacks the roster. Their share grows as searches fail.
constexpr uint64_t kUnansweredProberCount = 128;

}  // namespace

bool ParentSelector::handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now) {
  if (heartbeat.child_token != probe_token_) return false;
  context_.probe_limiter.record_reply(origin, now);
  for (ParentCandidate& candidate : candidates_) {
    if (candidate.node != origin) continue;
    candidate.is_accepting = heartbeat.is_accepting;
    candidate.state = heartbeat.head;
    candidate.reply_time = now;
  }
  return true;
}

std::optional<MemberIndex> ParentSelector::poll(const ParentBinding& binding, const ParentRequirement& requirement,
                                                TimePoint now) {
  const SearchInputs inputs{binding, requirement, is_out_of_order(binding.get_parent()), now};
  const ParentProblem problem = monitor_.diagnose_parent(binding, requirement, inputs.is_parent_out_of_order, now);
  if (std::exchange(needed_offset_, requirement.needed_offset) != requirement.needed_offset) trimmed_search_count_ = 0;
  if (problem != problem_) {
    const bool is_same_search = problem_ == kSuspected && problem == kDead;
    if (!is_same_search) search_start_time_.reset();
    problem_ = problem;
    failed_search_count_ = declined_search_count_ = 0;
  }
  if (problem == kNone || (!search_start_time_ && !start_search(inputs))) return std::nullopt;

  std::optional<MemberIndex> selected;
  if (problem == kOverloaded) selected = select_less_loaded(inputs);
  if (!is_optimization(problem)) selected = select_replacement(inputs);
  if (!selected && now - probe_time_ >= kProbeInterval + std::max<Duration>(probe_time_ - *search_start_time_, 0s)) {
    probe_time_ = now;
    send_probes(inputs);
  }
  if (problem == kSuspected) return std::nullopt;
  if (!selected) {
    const Duration duration = is_optimization(problem) ? kReplyTimeout : kSearchDuration;
    if (now - *search_start_time_ < duration + monitor_.get_delay_allowance(binding)) return std::nullopt;
    ++failed_search_count_;
    selected = is_optimization(problem) ? select_more_preferred(inputs) : select_last_resort(inputs);
  }
  search_start_time_.reset();
  search_end_time_ = now;
  monitor_.set_distrusted(false);
  if (!selected) return std::nullopt;

  context_.write_log(LogLevel::kInfo, "stripe {}: binding to {} because {} {}", stripe_, context_.get_name(*selected),
                     context_.get_name(binding.get_parent()), to_string(problem));
  monitor_.record_move(problem);
  const bool avoids_parent = is_load_symptom(problem) && monitor_.is_backing_off();
  for (ParentCandidate& candidate : candidates_) {
    candidate.health = {};
    if (avoids_parent && candidate.node == binding.get_parent()) candidate.slowness_time = now;
  }
  return selected;
}

bool ParentSelector::is_out_of_order(MemberIndex parent) const {
  const auto candidate = std::ranges::find(candidates_, parent, &ParentCandidate::node);
  return candidate != candidates_.end() && candidate->is_out_of_order;
}

bool ParentSelector::is_data_expired() const { return trimmed_search_count_ >= kExpirySearchCount; }

bool ParentSelector::start_search(const SearchInputs& inputs) {
  const uint32_t max_doubling_count = inputs.requirement.is_dormant ? 6 : 4;
  Duration interval = kHeartbeatInterval * (1 << std::min(failed_search_count_, max_doubling_count));
  if (problem_ == kUnplanned && !inputs.is_parent_out_of_order) interval = kImprovementInterval;
  if (inputs.now < search_end_time_ + interval) return false;
  if (is_load_symptom(problem_) && !context_.probe_limiter.allow_optional_search(inputs.now)) return false;
  if (candidates_.empty()) candidates_ = list_parent_candidates(context_, stripe_);
  search_start_time_ = inputs.now;
  return true;
}

ParentSelector::SenderAccess ParentSelector::get_sender_access(const SearchInputs& inputs) const {
  if (problem_ <= kStalled) {
    // A member whose reports the sender lacks has no time to try a parent that works only now and then.
    return {.prober_count = kSenderProberCount,
            .is_preferred = problem_ == kDetached && monitor_.is_unreported(inputs.now) &&
                            inputs.binding.get_parent() != kSenderIndex};
  }
  // A sender that has admitted nobody needs a first report soon, and few members can have its roster yet.
  const bool is_first_report_due =
      stripe_ == 0 && failed_search_count_ > 0 && context_.sender.tick > 0 && context_.sender.epoch == 0;
  if (inputs.binding.get_state() != ParentBinding::State::kRequested || is_first_report_due) return {};
  return {.prober_count = kUnansweredProberCount << std::min(failed_search_count_, 16U)};
}

void ParentSelector::send_probes(const SearchInputs& inputs) {
  const MemberIndex parent = inputs.binding.get_parent();
  const bool is_widened =
      is_optimization(problem_) || (inputs.now - *search_start_time_ >= kReplyTimeout && problem_ != kSlow);
  const uint64_t prober_count = get_sender_access(inputs).prober_count;
  bool is_after_parent = false;
  for (size_t index = 0; index < candidates_.size(); ++index) {
    const ParentCandidate& candidate = candidates_[index];
    is_after_parent |= candidate.node == parent;
    if (is_after_parent && problem_ == kUnplanned) return;
    if (is_after_parent && problem_ == kOverloaded && candidate.distance > compute_distance(context_, parent)) return;
    if (!is_widened && (candidate.is_out_of_order || index >= kFirstProbedCount)) return;
    if (candidate.is_out_of_order && problem_ <= kSlow) return;
    if (candidate.node == kSenderIndex && index > kSenderProberCount) {
      const bool is_drawn = context_.environment.generate_random() % context_.get_member_count() < prober_count;
      if (!is_widened || !is_drawn) continue;
    }
    if (!has_replied(candidate) && context_.probe_limiter.allow_probe(candidate.node, inputs.now)) {
      context_.send(candidate.node, Probe{stripe_, probe_token_});
    }
  }
}

std::optional<MemberIndex> ParentSelector::select_replacement(const SearchInputs& inputs) const {
  if (get_sender_access(inputs).is_preferred &&
      is_solution(*std::ranges::find(candidates_, kSenderIndex, &ParentCandidate::node), inputs.requirement)) {
    return kSenderIndex;
  }
  const std::vector<Member>& members = context_.topology->roster.members;
  const MemberIndex parent = inputs.binding.get_parent();
  Distance max_distance = get_max_distance(inputs);
  for (const ParentCandidate& candidate : candidates_) {
    if (candidate.node == parent) continue;
    // While the site has another candidate, load is no reason to bring a second copy into it.
    if (is_load_symptom(problem_) && candidate.distance <= Distance::kSite) {
      max_distance = std::min(max_distance, Distance::kSite);
    }
    if (!has_replied(candidate)) {
      if (inputs.now - *search_start_time_ < kReplyTimeout) return std::nullopt;
      continue;
    }
    if (candidate.distance <= max_distance && is_solution(candidate, inputs.requirement) &&
        has_capacity(candidate, inputs)) {
      return candidate.node;
    }
    // Two slow hosts point to a shared link. A parent beyond it would add a second copy to that link.
    if (problem_ == kSlow && candidate.state.is_slow && parent != kSenderIndex && candidate.node != kSenderIndex &&
        members[candidate.node].host != members[parent].host) {
      max_distance = std::min(max_distance, std::max(candidate.distance, compute_distance(context_, parent)));
    }
  }
  return std::nullopt;
}

Distance ParentSelector::get_max_distance(const SearchInputs& inputs) const {
  // A stall further up times out in the whole subtree at once. The site's entry gets time to resolve it for all.
  // The same holds when other sites answer again after the whole site was cut off.
  const bool is_ancestor_stalled =
      problem_ == kStalled && !inputs.requirement.is_held_by(inputs.binding.get_head_state());
  const bool was_site_cut_off = problem_ == kDetached && failed_search_count_ > 0;
  // A member whose reports the sender lacks must not wait, or it could be ejected.
  const bool awaits_ancestor = (is_ancestor_stalled || was_site_cut_off) && !monitor_.is_unreported(inputs.now) &&
                               declined_search_count_ < kSiteSearchCount;
  if (!awaits_ancestor) return Distance::kRemote;
  return std::max(Distance::kSite, compute_distance(context_, inputs.binding.get_parent()));
}

// A relay tree at full rate congests every link. Moves that ignored the load would pile its members onto a few heads.
bool ParentSelector::has_capacity(const ParentCandidate& candidate, const SearchInputs& inputs) const {
  if (!is_load_symptom(problem_) || !inputs.requirement.is_relay) return true;
  const uint32_t relay_count = candidate.state.relay_count;
  return relay_count <= context_.layout.get_stripe_count() + (problem_ == kSlow ? kMaxSiblingAdoptionCount : 0) ||
         relay_count + 1 < inputs.binding.get_head_state().relay_count;
}

// A move either evens out two loads, or swaps them in favour of an earlier head, which more orphans may use.
// Neither can be undone by another such move, so the moves end unless two children make theirs at the same time.
std::optional<MemberIndex> ParentSelector::select_less_loaded(const SearchInputs& inputs) const {
  const auto parent = std::ranges::find(candidates_, inputs.binding.get_parent(), &ParentCandidate::node);
  if (parent == candidates_.end() || !has_replied(*parent) || !inputs.requirement.is_overloaded(parent->state)) {
    return std::nullopt;
  }
  const ParentCandidate* best = &*parent;
  for (const ParentCandidate& candidate : candidates_) {
    if (candidate.state.relay_count >= best->state.relay_count || candidate.distance > parent->distance ||
        candidate.node == kSenderIndex || inputs.now - candidate.slowness_time < kSlownessMemory ||
        !is_solution(candidate, inputs.requirement)) {
      continue;
    }
    if (candidate.state.relay_count + 1 < parent->state.relay_count || parent->node == kSenderIndex ||
        context_.topology->plan.precedes(stripe_, parent->node, candidate.node)) {
      best = &candidate;
    }
  }
  return best->node == parent->node ? std::nullopt : std::optional(best->node);
}

std::optional<MemberIndex> ParentSelector::select_more_preferred(const SearchInputs& inputs) {
  const ParentRequirement& requirement = inputs.requirement;
  const MemberIndex parent = inputs.binding.get_parent();
  const Duration min_healthy_time = inputs.is_parent_out_of_order ? 0s : monitor_.get_min_healthy_time();
  for (ParentCandidate& candidate : candidates_) {
    if (candidate.node == parent || candidate.is_out_of_order) break;
    // Among equally near backups, the load decides and not the order.
    const bool is_better = &candidate == &candidates_.front() || inputs.is_parent_out_of_order ||
                           candidate.distance < compute_distance(context_, parent) ||
                           candidate.state.relay_count < requirement.planned_relay_count;
    const bool is_healthy =
        is_better && is_solution(candidate, requirement) &&
        candidate.state.available.end + requirement.lag_allowance >= requirement.needed_offset.value_or(0);
    if (candidate.health.update(is_healthy, inputs.now) >= min_healthy_time && is_healthy) return candidate.node;
  }
  return std::nullopt;
}

std::optional<MemberIndex> ParentSelector::select_last_resort(const SearchInputs& inputs) {
  const ParentRequirement& requirement = inputs.requirement;
  bool has_declined = false;
  bool is_trimmed = false;
  bool is_retained = false;
  for (const ParentCandidate& candidate : candidates_) {
    if (!has_replied(candidate)) continue;
    has_declined |= is_solution(candidate, requirement);
    is_trimmed |= candidate.state.available.begin > requirement.needed_offset.value_or(kMaxOffset);
    is_retained |= requirement.is_held_by(candidate.state);
  }
  declined_search_count_ += has_declined ? 1 : 0;
  trimmed_search_count_ = is_trimmed && !is_retained ? trimmed_search_count_ + 1 : 0;

  // A new binding probes the packet size again, which recovers from a path whose MTU has shrunk.
  const MemberIndex parent = inputs.binding.get_parent();
  if (problem_ == kStalled && requirement.is_held_by(inputs.binding.get_head_state())) return parent;
  if (problem_ != kDead && !inputs.is_parent_out_of_order) return std::nullopt;
  // A parent that cannot supply data still carries reports.
  for (const ParentCandidate& candidate : candidates_) {
    if (has_replied(candidate) && candidate.is_accepting && !candidate.is_out_of_order) return candidate.node;
  }
  const MemberIndex planned_parent = candidates_.front().node;
  return parent == planned_parent ? std::nullopt : std::optional(planned_parent);
}

}  // namespace treecast
