#include "protocol/receiver/parent_selector.h"

#include <utility>

#include "protocol/backoff.h"

namespace treecast {
namespace {

/// Longer than a failover further up the tree, during which the whole subtree receives nothing.
constexpr Duration kStallTimeout = 1200ms;
/// Longer than the parent's own search after it has found its parent silent.
constexpr Duration kUnfitTimeout = 600ms;

constexpr Duration kProbeInterval = 70ms;
/// A search probes the nearest candidates for this many rounds, and if none is good, all for as many again.
constexpr uint32_t kProbeRoundCount = 2;
constexpr size_t kNearCandidateCount = 6;
constexpr Duration kMaxSearchInterval = 1600ms;
constexpr Duration kHoldDownTime = 2000ms;
constexpr Duration kMaxHoldDownTime = 30s;
constexpr uint32_t kExpirySearchCount = 4;
/// The mean number of members that probe the sender, if all of them search in vain.
constexpr uint64_t kSenderProberCount = 64;
/// This many of a stripe's first hosts, racks and sites probe the sender if their predecessors do not deliver. Later
/// ones do so with a probability of this count over their position, so that the total is logarithmic in the fleet's
/// size.
constexpr uint32_t kLeadingProberCount = 3;
/// This many failed searches for a parent of reports take longer than the failover of a root.
constexpr uint32_t kDetachedSearchCount = 2;
/// A starved member stays at the sender for this long, because predecessors that it supplies look level with it.
constexpr Duration kSenderHoldTime = 10s;
/// About one window. Members that wait for the same link stay closer together.
constexpr uint64_t kMaxLagMarginCount = 3;

}  // namespace

bool ParentSelector::handle_reply(const Heartbeat& heartbeat, MemberIndex origin, const ParentRequirement& requirement,
                                  TimePoint now) {
  if (heartbeat.child_token != probe_token_) return false;
  const auto candidate = std::ranges::find(candidates_, origin, &ParentCandidate::node);
  if (candidate == candidates_.end()) return true;
  context_.peers[origin].record_reply(now);
  if (role_ == BindingRole::kLive) {
    // A failed node answers with an empty state.
    const bool has_failed = !heartbeat.is_accepting && heartbeat.head.available.end == 0;
    const uint64_t lag_size =
        requirement.reuse_map->count_transmitted({heartbeat.head.leading_end, requirement.leading_end});
    context_.peers[origin].set_trailing(has_failed || lag_size > kMaxLagMarginCount * requirement.margin);
  }
  if (candidate->first_probe_time && !candidate->reply)
    candidate->reply_delay = std::min(now - *candidate->first_probe_time, kMaxQueuelessRoundTripTime);
  candidate->reply = heartbeat.head;
  candidate->fitness = heartbeat.is_accepting ? requirement.assess_head(heartbeat.head, candidate->distance,
                                                                        candidate->is_out_of_order, false)
                                              : Fitness::kUnusable;
  return true;
}

std::optional<MemberIndex> ParentSelector::poll(const ParentBinding& binding, const ParentRequirement& requirement,
                                                TimePoint now) {
  const Inputs inputs{binding, requirement, now};
  if (!requirement.is_striped) site_trial_.update(requirement.goodput, requirement.is_slow, now);
  if (std::exchange(needed_offset_, requirement.needed_offset) != requirement.needed_offset) trimmed_search_count_ = 0;
  site_bypass_.record_requirement(requirement);
  if (const Problem previous = std::exchange(problem_, diagnose_parent(inputs)); problem_ != previous) {
    // An intermittent parent alternates between problems, which must not keep a search from ending.
    if (std::min(problem_, previous) < Problem::kUnfit) search_.reset();
    failed_search_count_ = 0;
    if (problem_ >= Problem::kUnfit && problem_ > previous) search_time_ = now;
  }
  const bool lacks_delivery = problem_ >= (role_ == BindingRole::kReport ? Problem::kUnfit : Problem::kStalled) ||
                              binding.get_state() != ParentBinding::State::kBound || requirement.stall_time > 0s ||
                              requirement.is_partitioned;
  starvation_.update(lacks_delivery, now);
  was_replacement_entry_ |= !candidates_.empty() && is_replacement_entry(inputs);
  if (problem_ == Problem::kNone || (!search_ && !start_search(inputs))) return std::nullopt;

  const bool is_answered =
      std::ranges::all_of(candidates_, [](const auto& entry) { return !entry.first_probe_time || entry.reply; });
  // Reports must move before an ejection, however late their parent's last answer was.
  const Duration round_time = kProbeInterval + (role_ == BindingRole::kReport ? 0s : estimate_reply_delay(binding));
  if (!is_answered && now - search_->probe_time < round_time) return std::nullopt;
  uint32_t& round_count = search_->round_count;
  if (is_answered) round_count += (kProbeRoundCount - round_count % kProbeRoundCount) % kProbeRoundCount;
  if (round_count > 0 && round_count % kProbeRoundCount == 0) {
    site_bypass_.record_replies(candidates_, binding, requirement, now);
    const ParentCandidate& best =
        *std::ranges::min_element(candidates_, {}, [&](const auto& entry) { return compute_cost(entry, inputs); });
    if (problem_ == Problem::kImprovable || get_fitness(best, inputs) == Fitness::kGood)
      return finish_search(best, inputs);
    if (round_count > kProbeRoundCount) return is_reply_expected(now) ? std::nullopt : finish_search(best, inputs);
  }
  send_probes(inputs);
  return std::nullopt;
}

bool ParentSelector::is_starved(TimePoint now) const { return starvation_.get_duration(now) >= kStallTimeout; }

bool ParentSelector::is_data_expired() const { return trimmed_search_count_ >= kExpirySearchCount; }

ParentSelector::Problem ParentSelector::diagnose_parent(const Inputs& inputs) {
  using enum Problem;
  const auto& [binding, requirement, now] = inputs;
  const Duration round_trip_time = std::min(
      binding.get_round_trip_time(), role_ == BindingRole::kReport ? kMaxQueuelessRoundTripTime / 2 : Duration::max());
  // What the parent says of itself is as old as the queue in front of it is long.
  const bool is_own_queue = requirement.is_slow && requirement.is_striped;
  const bool is_stale = binding.get_latest_round_trip_time() > kMaxQueuelessRoundTripTime && !is_own_queue;
  const Duration unfit_time = unfitness_.update(parent_fitness_ != Fitness::kGood || is_stale, now);
  if (binding.get_state() == ParentBinding::State::kRefused ||
      binding.get_silence(now) >= compute_silence_timeout(round_trip_time)) {
    return kSilent;
  }
  if (binding.get_state() != ParentBinding::State::kBound) return kNone;
  if (is_distrusted_) return kDistrusted;
  if (requirement.stall_time >= kStallTimeout + 4 * round_trip_time) return kStalled;
  if (unfit_time > kUnfitTimeout || parent_fitness_ == Fitness::kUnusable) return kUnfit;
  if (now >= site_bypass_.get_deadline() && binding.get_head_state().available.end < site_bypass_.get_required_end())
    return kUnfit;
  if (site_trial_.has_failed()) return kImprovable;
  // A planned entry yields its share of the site cap only while its replacement probes it.
  if (now < optional_move_time_) return is_replacement_entry(inputs) ? kImprovable : kNone;
  if (requirement.is_path_slow) return kSlowPath;
  return is_improvable(inputs) ? kImprovable : kNone;
}

bool ParentSelector::is_improvable(const Inputs& inputs) const {
  const MemberIndex parent = inputs.binding.get_parent();
  const MemberIndex self = context_.self;
  const MemberIndex planned_parent = context_.topology->plan.get_parent(stripe_, self);
  if (is_parent_slow_too(inputs)) return true;
  const auto is_nearer = [&](MemberIndex other) {
    return other < context_.get_member_count() &&
           compute_distance(context_, other) < compute_distance(context_, parent);
  };
  // Any nearer member may hold old bytes. The roster is sorted by location, so the nearest one is adjacent in it.
  if (inputs.requirement.is_behind && (is_nearer(self - 1) || is_nearer(self + 1))) return true;
  // Repairs alone are too few to matter within a rack.
  const bool is_light = !inputs.requirement.is_relay && !inputs.requirement.is_behind;
  if (is_light && compute_distance(context_, parent) <= Distance::kRack) return false;
  return is_nearer(planned_parent) || (parent != planned_parent && is_parent_overloaded(inputs));
}

bool ParentSelector::start_search(const Inputs& inputs) {
  if (inputs.now < search_time_) return false;
  // A parent's children see its overload together. About two leave at a time.
  if (problem_ == Problem::kSlowPath && draw_fraction() * inputs.binding.get_head_state().relay_count > 2) {
    schedule_search(kUnfitTimeout, inputs.now);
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

// In a capped site, other members wait for the result of this search. A queue at the parent must not prolong it.
Duration ParentSelector::estimate_reply_delay(const ParentBinding& binding) const {
  Duration delay = binding.get_round_trip_time();
  if (!context_.is_behind_site_cap(kSenderIndex) || context_.is_behind_site_cap(binding.get_parent())) return delay;
  for (const ParentCandidate& candidate : candidates_) {
    if (candidate.reply && candidate.distance > Distance::kRack && candidate.reply_delay < kMaxQueuelessRoundTripTime)
      delay = std::min(delay, candidate.reply_delay);
  }
  return delay;
}

void ParentSelector::send_probes(const Inputs& inputs) {
  const MemberIndex parent = inputs.binding.get_parent();
  const Distance parent_distance = compute_distance(context_, parent);
  const bool is_wide = search_->round_count++ >= kProbeRoundCount;
  search_->probe_time = inputs.now;
  // Of predecessors, of out-of-order nodes, and of those in other racks if the parent is behind a site cap.
  std::array<size_t, 3> near_counts{};
  const auto should_probe = [&](const ParentCandidate& candidate) {
    if (&candidate == &candidates_.front()) return true;
    if (problem_ == Problem::kImprovable && inputs.now < optional_move_time_) return false;
    if (candidate.node == kSenderIndex) return is_wide && should_probe_sender(inputs);
    if (is_wide) return true;
    if (candidate.is_out_of_order && !inputs.requirement.is_behind && !inputs.requirement.is_slow_unstriped())
      return false;
    const bool may_be_better =
        problem_ != Problem::kImprovable || candidate.distance < parent_distance ||
        (candidate.distance == parent_distance && (is_parent_overloaded(inputs) || is_parent_slow_too(inputs)));
    const bool avoids_cap = candidate.distance == Distance::kSite && context_.is_behind_site_cap(parent);
    return may_be_better && near_counts.at(!candidate.is_out_of_order ? 0 : avoids_cap ? 2 : 1)++ < kNearCandidateCount;
  };
  for (ParentCandidate& candidate : candidates_) {
    if (candidate.node != parent && (should_probe(candidate) || candidate.first_probe_time) && !candidate.reply) {
      candidate.first_probe_time = candidate.first_probe_time.value_or(inputs.now);
      const bool is_urgent = &candidate == &candidates_.front() && is_replacement_entry(inputs);
      if (!context_.peers[candidate.node].allow_probe(inputs.now) && !is_urgent) continue;
      context_.send(candidate.node,
                    Probe{stripe_, probe_token_, role_, inputs.requirement.needed_offset.value_or(0),
                          inputs.requirement.literal_end, is_starved(inputs.now), needs_level_parent(inputs),
                          context_.is_active() ? 0 : context_.sender.generation, context_.roster_tag});
    }
  }
}

// However many members search, only those at the top of the remaining tree, the leading ones of the stripe's order and
// kSenderProberCount others ask the sender.
bool ParentSelector::should_probe_sender(const Inputs& inputs) const {
  const auto sender = std::ranges::find(candidates_, kSenderIndex, &ParentCandidate::node);
  if (sender - candidates_.begin() <= 3 || (role_ == BindingRole::kReport && is_distrusted_)) return true;
  if (problem_ >= Problem::kUnfit &&
      (role_ == BindingRole::kReport ? draw_report_probe(inputs) : draw_sender_probe(inputs)))
    return true;
  // A stall or a lost path to the sender shows in a whole subtree, and only its top can resolve it.
  const bool is_subtree_problem =
      role_ == BindingRole::kReport || problem_ == Problem::kStalled || inputs.requirement.is_partitioned;
  Fitness fitness = Fitness::kUnusable;
  for (const ParentCandidate& predecessor : std::span(candidates_.begin(), sender))
    fitness = std::min(fitness, is_subtree_problem ? predecessor.fitness : get_fitness(predecessor, inputs));
  if (fitness != Fitness::kUnusable && is_subtree_problem) return false;
  const bool reaches_any_node =
      std::ranges::any_of(context_.peers, [&](const auto& peer) { return peer.second.has_recent_reply(inputs.now); });
  const bool may_be_top = fitness == Fitness::kUnusable && reaches_any_node;
  const uint64_t prober_count = kSenderProberCount << (may_be_top ? std::min(failed_search_count_ + 1, 16U) : 0);
  return context_.environment.generate_random() % context_.get_member_count() < prober_count;
}

bool ParentSelector::draw_sender_probe(const Inputs& inputs) const {
  const Distance distance = compute_distance(context_, inputs.binding.get_parent());
  if (search_->round_count != kProbeRoundCount + 1) return false;
  if (problem_ == Problem::kStalled && distance <= Distance::kSite && inputs.requirement.stall_time < kSiteStallTimeout)
    return false;
  // The first members of the order may all be partitioned from the sender, which answers this one.
  if (problem_ == Problem::kStalled && context_.peers[kSenderIndex].has_recent_reply(inputs.now)) return true;
  const OrderPosition position = context_.topology->plan.compute_position(stripe_, context_.self);
  const uint32_t index = distance > Distance::kSite    ? position.site_index
                         : distance == Distance::kSite ? position.rack_index
                                                       : position.host_index;
  // Absent members count in the position. If most predecessors are silent, the member is among the first that run.
  int silence_margin = 0;
  for (const ParentCandidate& candidate : candidates_) {
    if (candidate.is_out_of_order || candidate.distance != distance || !candidate.first_probe_time) continue;
    silence_margin += candidate.reply ? -1 : 1;
  }
  return (problem_ == Problem::kStalled && silence_margin > 0) || draw_fraction() * (index + 1) < kLeadingProberCount;
}

// Without reports the sender's state reaches nobody, so a rack that has a path to the sender may not notice a stall.
bool ParentSelector::draw_report_probe(const Inputs& inputs) const {
  if (search_->round_count != kProbeRoundCount + 1 || failed_search_count_ < kDetachedSearchCount ||
      compute_distance(context_, inputs.binding.get_parent()) <= Distance::kRack) {
    return false;
  }
  const uint32_t rack_index = context_.topology->plan.compute_position(stripe_, context_.self).rack_index;
  // The first searches still overlap with a slow failover, in which the sender answers every probe.
  const uint32_t doubling_count = std::min(failed_search_count_ - kDetachedSearchCount, 3U);
  const uint64_t prober_count = (kSenderProberCount << doubling_count) / 8;
  return draw_fraction() * (rack_index + 1) < static_cast<double>(prober_count);
}

Fitness ParentSelector::get_fitness(const ParentCandidate& candidate, const Inputs& inputs) const {
  const auto& [binding, requirement, now] = inputs;
  if (context_.is_behind_site_cap(candidate.node) && has_site_predecessor(inputs)) return Fitness::kUnusable;
  if (is_bypassed(candidate, inputs)) return Fitness::kUnusable;
  if (is_preferred_site_parent(candidate, inputs)) return Fitness::kGood;
  if (candidate.node == binding.get_parent()) {
    if (is_parent_faulty(inputs)) return Fitness::kUnusable;
    if (problem_ == Problem::kStalled) return std::max(parent_fitness_, Fitness::kWaiting);
    const bool is_load_problem =
        problem_ == Problem::kImprovable || (problem_ == Problem::kSlowPath && is_parent_overloaded(inputs));
    return is_load_problem ? Fitness::kGood : std::max(parent_fitness_, Fitness::kPoor);
  }
  Fitness fitness = candidate.fitness;
  if (problem_ == Problem::kStalled && candidate.reply && fitness != Fitness::kUnusable) {
    const bool leaves_site =
        candidate.distance > Distance::kSite && compute_distance(context_, binding.get_parent()) <= Distance::kSite;
    const bool is_too_early = leaves_site && requirement.stall_time < kSiteStallTimeout;
    fitness = is_too_early || !requirement.is_held_by(*candidate.reply) ? Fitness::kUnusable : Fitness::kGood;
  }
  const bool is_unreliable = now < candidate.hold_down_end || (candidate.reply && candidate.reply->is_partitioned);
  return is_unreliable ? std::max(fitness, Fitness::kPoor) : fitness;
}

bool ParentSelector::is_parent_faulty(const Inputs& inputs) const {
  return problem_ > Problem::kStalled ||
         (problem_ == Problem::kStalled && inputs.requirement.is_held_by(inputs.binding.get_head_state()));
}

// Each binding from another site may take its stripe's whole share of --max-site-rate, so a stripe gets one entry.
bool ParentSelector::has_site_predecessor(const Inputs& inputs) const {
  if (role_ == BindingRole::kReport) return false;
  // A predecessor that is far behind may need many times its outage to reach the needed bytes.
  const Fitness fitness_limit = needs_level_parent(inputs) ? Fitness::kWaiting : Fitness::kUnusable;
  return std::ranges::any_of(candidates_, [&](const ParentCandidate& candidate) {
    if (!candidate.is_site_predecessor() || is_bypassed(candidate, inputs)) return false;
    if (candidate.node != inputs.binding.get_parent())
      return candidate.fitness < fitness_limit && !candidate.reply->is_slow &&
             (!candidate.was_faulty || inputs.now >= candidate.hold_down_end);
    return !is_parent_faulty(inputs) && parent_fitness_ < fitness_limit && !inputs.binding.get_head_state().is_slow;
  });
}

bool ParentSelector::is_preferred_site_parent(const ParentCandidate& candidate, const Inputs& inputs) const {
  const auto& [binding, requirement, now] = inputs;
  if (problem_ >= Problem::kStalled || candidate.distance > Distance::kSite || candidate.is_out_of_order) return false;
  if (candidate.node == binding.get_parent()) return site_trial_.is_holding() && parent_fitness_ != Fitness::kUnusable;
  return site_trial_.has_failed() && candidate.fitness != Fitness::kUnusable && !candidate.reply->is_partitioned &&
         (!candidate.was_faulty || now >= candidate.hold_down_end) &&
         candidate.reply->available.end + requirement.margin / 2 >= requirement.needed_offset;
}

void ParentSelector::update_site_trial(const ParentCandidate& parent, const ParentCandidate& selected,
                                       const Inputs& inputs) {
  // A stream's buffer keeps a member from passing a slow entry, so its trial would show nothing.
  if (inputs.requirement.is_striped || role_ != BindingRole::kLive || context_.is_stream()) return;
  if (selected.distance > Distance::kSite) {
    if (parent.distance <= Distance::kSite) site_trial_.start(inputs.requirement.is_slow, inputs.now);
  } else if (site_trial_.is_running() && !selected.is_out_of_order && problem_ <= Problem::kSlowPath &&
             inputs.requirement.is_slow) {
    site_trial_.start_hold(inputs.now);
  } else if (!site_trial_.is_holding()) {
    site_trial_.cancel();
  }
}

// A stripe enters a capped site twice from the return of its planned entry until the replacement notices that.
bool ParentSelector::is_replacement_entry(const Inputs& inputs) const {
  return role_ == BindingRole::kLive && context_.is_active() &&
         context_.is_behind_site_cap(inputs.binding.get_parent()) && candidates_.front().distance <= Distance::kSite;
}

uint32_t ParentSelector::compute_overload(uint32_t relay_count, const Inputs& inputs) const {
  const PlanParameters& plan = context_.get_announcement().plan;
  const uint32_t planned_count = std::max(plan.stripe_count, plan.max_children);
  return inputs.requirement.is_relay ? relay_count - std::min(relay_count, planned_count) : 0;
}

ParentSelector::Cost ParentSelector::compute_cost(const ParentCandidate& candidate, const Inputs& inputs) const {
  const MemberIndex parent = inputs.binding.get_parent();
  const bool is_parent = candidate.node == parent;
  const Fitness fitness = get_fitness(candidate, inputs);
  // Among degraded nodes, neither distance nor load is worth a move.
  if (fitness != Fitness::kGood) return {fitness, is_parent ? 0 : 1 + candidate.fault_count, candidate.distance};
  // A member whose reports the sender lacks has no time to try a parent that works only now and then.
  if (role_ == BindingRole::kReport && is_distrusted_ && candidate.node == kSenderIndex) return {};
  const HeadState head = is_parent ? inputs.binding.get_head_state() : candidate.reply.value_or(HeadState{});
  const uint32_t overload = compute_overload(head.relay_count + (is_parent ? 0 : 1), inputs);
  // Fewer members can use a later node, so passing an overload on to it frees a slot for the others.
  const bool frees_parent = overload > 0 && std::max(parent, candidate.node) != kSenderIndex &&
                            context_.topology->plan.precedes(stripe_, parent, candidate.node);
  const uint32_t load = 3 * overload + (frees_parent ? 0 : is_parent ? 1 : 2);
  return {fitness, 1, candidate.distance, head.is_slow, &candidate == &candidates_.front() ? 0 : load};
}

std::optional<MemberIndex> ParentSelector::finish_search(const ParentCandidate& best, const Inputs& inputs) {
  ParentCandidate& parent = *std::ranges::find(candidates_, inputs.binding.get_parent(), &ParentCandidate::node);
  // Without any usable node, a member waits at its planned parent.
  const bool has_option = get_fitness(best, inputs) != Fitness::kUnusable;
  const ParentCandidate* selected =
      has_option ? &best : (problem_ == Problem::kSilent || is_parent_out_of_order_ ? &candidates_.front() : &parent);
  if (selected == &parent && inputs.binding.get_state() != ParentBinding::State::kRefused) selected = nullptr;
  count_trimmed_search(inputs);
  if (parent.distance <= Distance::kSite)
    was_site_parent_ahead_ = inputs.requirement.is_far_ahead(inputs.binding.get_head_state());
  // ParentRequirement::is_slow describes the live cursor.
  const bool may_be_slow = inputs.requirement.is_slow || role_ == BindingRole::kBackfill;
  if (may_be_slow && !inputs.requirement.is_striped && is_own_limit_proven(inputs)) own_limit_time_ = inputs.now;
  search_.reset();
  is_distrusted_ = false;
  Duration max_interval = is_replacement_entry(inputs) ? kHeartbeatInterval : kMaxSearchInterval;
  if (inputs.requirement.is_dormant) max_interval = 4 * kMaxSearchInterval;
  schedule_search(compute_backoff(2 * kHeartbeatInterval, max_interval, failed_search_count_++), inputs.now);
  // More candidates become usable at kSiteStallTimeout, so the backoff starts again there.
  if (problem_ == Problem::kStalled && inputs.requirement.stall_time < kSiteStallTimeout &&
      search_time_ - inputs.now > kSiteStallTimeout - inputs.requirement.stall_time) {
    schedule_search(kHeartbeatInterval, inputs.now + kSiteStallTimeout - inputs.requirement.stall_time);
    failed_search_count_ = 1;
  }
  if (const TimePoint deadline = site_bypass_.get_deadline(); deadline > inputs.now)
    search_time_ = std::min(search_time_, deadline);
  if (selected == nullptr) return std::nullopt;
  site_bypass_.record_parent_change(selected->node, inputs.now);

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
  if (problem_ != Problem::kImprovable) {
    if (inputs.now - parent.hold_down_end > kMaxHoldDownTime) parent.fault_count = 0;
    parent.was_faulty = is_parent_faulty(inputs);
    parent.hold_down_end = inputs.now + compute_backoff(kHoldDownTime, kMaxHoldDownTime, parent.fault_count++);
  }
  update_site_trial(parent, *selected, inputs);
  if (problem_ <= Problem::kSlowPath) optional_move_time_ = inputs.now + kHoldDownTime;
  if (selected->node == kSenderIndex && problem_ <= Problem::kStalled && role_ == BindingRole::kLive &&
      is_starved(inputs.now) && !context_.is_behind_site_cap(kSenderIndex)) {
    optional_move_time_ = inputs.now + kSenderHoldTime;
  }
  is_parent_out_of_order_ = selected->is_out_of_order;
  parent_fitness_ = Fitness::kGood;
  return selected->node;
}

bool ParentSelector::is_own_limit_proven(const Inputs& inputs) const {
  const auto& [binding, requirement, now] = inputs;
  for (const Distance scope : {Distance::kRack, Distance::kSite}) {
    bool has_reply = false;
    std::optional<bool> was_probed;  // nullopt if the scope has no candidate.
    for (const ParentCandidate& candidate : candidates_) {
      const bool is_parent = candidate.node == binding.get_parent();
      if (candidate.distance != scope) continue;
      was_probed = was_probed.value_or(false) || is_parent || candidate.first_probe_time;
      if (is_parent ? problem_ == Problem::kSilent : !candidate.reply || context_.peers[candidate.node].is_trailing())
        continue;
      has_reply = true;
      const HeadState& head = is_parent ? binding.get_head_state() : *candidate.reply;
      if (was_site_parent_ahead_ && !head.is_slow && requirement.is_far_ahead(head)) return true;
    }
    if (has_reply || !was_probed.value_or(true)) return false;
  }
  return true;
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
