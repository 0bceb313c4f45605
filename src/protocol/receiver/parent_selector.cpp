#include "protocol/receiver/parent_selector.h"

#include <set>
#include <utility>

#include "protocol/backoff.h"

namespace treecast {
namespace {

/// A longer round trip is a queue. Also bounds the allowance for it, because reports must fail over before an ejection.
constexpr Duration kMaxQueuelessRoundTripTime = 800ms;
/// Longer than a failover further up the tree.
constexpr Duration kStarvationTimeout = 1200ms;
/// Longer than the parent's own search after it has found its parent silent.
constexpr Duration kUnfitTimeout = 600ms;

constexpr Duration kProbeInterval = 70ms;
/// A search probes the nearest candidates for this many rounds, and if none is good, all for as many again.
constexpr uint32_t kProbeRoundCount = 2;
constexpr size_t kNearCandidateCount = 6;
constexpr Duration kMaxSearchInterval = 1600ms;
constexpr Duration kHoldDownTime = 2000ms;
constexpr Duration kMaxHoldDownTime = 30s;
/// The mean number of members that probe the sender, if all of them search in vain.
constexpr uint64_t kSenderProberCount = 64;
/// This many failed searches take longer than the failover of a root.
constexpr uint32_t kDetachedSearchCount = 2;

/// The members of another host fail together. Those of this member's host count singly, so that only the first few of a
/// host turn to the sender.
size_t count_failure_domains(const TransferContext& context, std::span<const ParentCandidate> candidates) {
  if (std::ranges::count(candidates, Distance::kHost, &ParentCandidate::distance) > 0) return candidates.size();
  std::set<uint32_t> hosts;
  for (const ParentCandidate& candidate : candidates)
    hosts.insert(context.topology->roster.members[candidate.node].host);
  return hosts.size();
}

}  // namespace

bool ParentSelector::handle_reply(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now) {
  if (heartbeat.child_token != probe_token_) return false;
  const auto candidate = std::ranges::find(candidates_, origin, &ParentCandidate::node);
  if (candidate == candidates_.end()) return true;
  peers_[origin].record_reply(now);
  if (candidate->first_probe_time && !candidate->reply)
    candidate->reply_delay = std::min(now - *candidate->first_probe_time, kMaxQueuelessRoundTripTime);
  candidate->reply = heartbeat.head;
  candidate->fitness =
      heartbeat.is_accepting ? assess_head(heartbeat.head, candidate->is_out_of_order) : Fitness::kUnusable;
  return true;
}

std::optional<MemberIndex> ParentSelector::poll(const ParentBinding& binding, bool is_dormant, TimePoint now) {
  const Inputs inputs{binding, is_dormant, now};
  if (const Problem previous = std::exchange(problem_, diagnose_parent(inputs)); problem_ != previous) {
    // An intermittent parent alternates between problems, which must not keep a search from ending.
    if (std::min(problem_, previous) < Problem::kUnfit) search_.reset();
    failed_search_count_ = 0;
    if (problem_ >= Problem::kUnfit && problem_ > previous) search_time_ = now;
  }
  starvation_.update(problem_ >= Problem::kUnfit || binding.get_state() != ParentBinding::State::kBound, now);
  if (problem_ == Problem::kNone || (!search_ && !start_search(now))) return std::nullopt;

  const bool is_answered =
      std::ranges::all_of(candidates_, [](const auto& entry) { return !entry.first_probe_time || entry.reply; });
  if (!is_answered && now - search_->probe_time < kProbeInterval) return std::nullopt;
  uint32_t& round_count = search_->round_count;
  if (is_answered) round_count += (kProbeRoundCount - round_count % kProbeRoundCount) % kProbeRoundCount;
  if (round_count > 0 && round_count % kProbeRoundCount == 0) {
    const ParentCandidate& best =
        *std::ranges::min_element(candidates_, {}, [&](const auto& entry) { return compute_cost(entry, inputs); });
    if (problem_ == Problem::kImprovable || get_fitness(best, inputs) == Fitness::kGood)
      return finish_search(best, inputs);
    if (round_count > kProbeRoundCount) return is_reply_expected(now) ? std::nullopt : finish_search(best, inputs);
  }
  send_probes(inputs);
  return std::nullopt;
}

bool ParentSelector::is_starved(TimePoint now) const { return starvation_.get_duration(now) >= kStarvationTimeout; }

ParentSelector::Problem ParentSelector::diagnose_parent(const Inputs& inputs) {
  using enum Problem;
  const auto& [binding, is_dormant, now] = inputs;
  const Duration round_trip_time = std::min(binding.get_round_trip_time(), kMaxQueuelessRoundTripTime / 2);
  // What the parent says of itself is as old as the queue in front of it is long.
  const bool is_stale = binding.get_latest_round_trip_time() > kMaxQueuelessRoundTripTime;
  const Duration unfit_time = unfitness_.update(parent_fitness_ != Fitness::kGood || is_stale, now);
  if (binding.get_state() == ParentBinding::State::kRefused ||
      binding.get_silence(now) >= compute_silence_timeout(round_trip_time)) {
    return kSilent;
  }
  if (binding.get_state() != ParentBinding::State::kBound) return kNone;
  if (is_distrusted_) return kDistrusted;
  if (unfit_time > kUnfitTimeout || parent_fitness_ == Fitness::kUnusable) return kUnfit;
  // Reports are too few to matter within a rack.
  const Distance distance = compute_distance(context_, binding.get_parent());
  if (now < optional_move_time_ || distance <= Distance::kRack) return kNone;
  const MemberIndex planned_parent = context_.topology->plan.get_parent(kReportStripe, context_.self);
  return planned_parent != kSenderIndex && compute_distance(context_, planned_parent) < distance ? kImprovable : kNone;
}

bool ParentSelector::start_search(TimePoint now) {
  if (now < search_time_) return false;
  if (candidates_.empty()) candidates_ = list_parent_candidates(context_);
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
  size_t near_count = 0;
  const auto should_probe = [&](const ParentCandidate& candidate) {
    if (&candidate == &candidates_.front()) return true;
    if (candidate.node == kSenderIndex) return is_wide && should_probe_sender(inputs);
    if (is_wide) return true;
    const bool may_be_better = problem_ != Problem::kImprovable || candidate.distance < parent_distance;
    return !candidate.is_out_of_order && may_be_better && near_count++ < kNearCandidateCount;
  };
  for (ParentCandidate& candidate : candidates_) {
    if (candidate.node == parent || !(should_probe(candidate) || candidate.first_probe_time) || candidate.reply)
      continue;
    candidate.first_probe_time = candidate.first_probe_time.value_or(inputs.now);
    if (peers_[candidate.node].allow_probe(inputs.now))
      context_.send(candidate.node, Probe{probe_token_, is_starved(inputs.now)});
  }
}

// However many members search, only those at the top of the remaining tree, the leading ones of the tree's order and
// kSenderProberCount others ask the sender.
bool ParentSelector::should_probe_sender(const Inputs& inputs) const {
  const auto sender = std::ranges::find(candidates_, kSenderIndex, &ParentCandidate::node);
  if (count_failure_domains(context_, {candidates_.begin(), sender}) <= 3 || is_distrusted_) return true;
  if (problem_ >= Problem::kUnfit && draw_sender_probe(inputs)) return true;
  // A lost path to the sender shows in a whole subtree, and only its top can resolve it.
  if (std::any_of(candidates_.begin(), sender, [](const auto& entry) { return entry.fitness != Fitness::kUnusable; }))
    return false;
  const bool may_be_top =
      std::ranges::any_of(peers_, [&](const auto& peer) { return peer.second.has_recent_reply(inputs.now); });
  const uint64_t prober_count = kSenderProberCount << (may_be_top ? std::min(failed_search_count_ + 1, 16U) : 0);
  return context_.environment.generate_random() % context_.get_member_count() < prober_count;
}

// Without reports the sender's state reaches nobody, so a rack that has a path to the sender may not notice a stall.
bool ParentSelector::draw_sender_probe(const Inputs& inputs) const {
  if (search_->round_count != kProbeRoundCount + 1 || failed_search_count_ < kDetachedSearchCount ||
      compute_distance(context_, inputs.binding.get_parent()) <= Distance::kRack) {
    return false;
  }
  const uint32_t rack_index = context_.topology->plan.compute_position(kReportStripe, context_.self).rack_index;
  // The first searches still overlap with a slow failover, in which the sender answers every probe.
  const uint32_t doubling_count = std::min(failed_search_count_ - kDetachedSearchCount, 3U);
  const uint64_t prober_count = (kSenderProberCount << doubling_count) / 8;
  return draw_fraction() * (rack_index + 1) < static_cast<double>(prober_count);
}

Fitness ParentSelector::get_fitness(const ParentCandidate& candidate, const Inputs& inputs) const {
  if (candidate.node != inputs.binding.get_parent())
    return inputs.now < candidate.hold_down_end ? std::max(candidate.fitness, Fitness::kPoor) : candidate.fitness;
  if (problem_ > Problem::kUnfit) return Fitness::kUnusable;
  return problem_ == Problem::kImprovable ? Fitness::kGood : std::max(parent_fitness_, Fitness::kPoor);
}

ParentSelector::Cost ParentSelector::compute_cost(const ParentCandidate& candidate, const Inputs& inputs) const {
  const bool is_parent = candidate.node == inputs.binding.get_parent();
  const Fitness fitness = get_fitness(candidate, inputs);
  // Among degraded nodes, distance is not worth a move.
  if (fitness != Fitness::kGood) return {fitness, is_parent ? 0 : 1 + candidate.fault_count, candidate.distance};
  // A member whose reports the sender lacks has no time to try a parent that works only now and then.
  if (is_distrusted_ && candidate.node == kSenderIndex) return {};
  const HeadState head = is_parent ? inputs.binding.get_head_state() : candidate.reply.value_or(HeadState{});
  return {fitness, 1, candidate.distance, head.is_ejected, &candidate == &candidates_.front() ? 0U : is_parent ? 1 : 2};
}

std::optional<MemberIndex> ParentSelector::finish_search(const ParentCandidate& best, const Inputs& inputs) {
  ParentCandidate& parent = *std::ranges::find(candidates_, inputs.binding.get_parent(), &ParentCandidate::node);
  // Without any usable node, a member waits at its planned parent.
  const bool has_option = get_fitness(best, inputs) != Fitness::kUnusable;
  const ParentCandidate& selected =
      has_option ? best : (problem_ == Problem::kSilent || is_parent_out_of_order_ ? candidates_.front() : parent);
  search_.reset();
  is_distrusted_ = false;
  const Duration interval =
      compute_backoff(2 * kHeartbeatInterval, (inputs.is_dormant ? 4 : 1) * kMaxSearchInterval, failed_search_count_++);
  // Siblings that searched together would all move to the same node.
  search_time_ = inputs.now + from_seconds(to_seconds(interval) * (0.5 + draw_fraction()));
  if (&selected == &parent && inputs.binding.get_state() != ParentBinding::State::kRefused) return std::nullopt;

  constexpr std::array kPredicates{"", "is not the nearest", "is cut off", "may have lost reports",
                                   "does not accept or answer requests"};
  context_.write_log(LogLevel::kInfo, "reporting to {} because {} {}", context_.get_name(selected.node),
                     context_.get_name(parent.node), kPredicates.at(static_cast<size_t>(problem_)));
  if (problem_ == Problem::kImprovable) {
    optional_move_time_ = inputs.now + kHoldDownTime;
  } else {
    if (inputs.now - parent.hold_down_end > kMaxHoldDownTime) parent.fault_count = 0;
    parent.hold_down_end = inputs.now + compute_backoff(kHoldDownTime, kMaxHoldDownTime, parent.fault_count++);
  }
  is_parent_out_of_order_ = selected.is_out_of_order;
  parent_fitness_ = Fitness::kGood;
  return selected.node;
}

double ParentSelector::draw_fraction() const {
  return static_cast<double>(context_.environment.generate_random() % 1024) / 1024;
}

}  // namespace treecast
