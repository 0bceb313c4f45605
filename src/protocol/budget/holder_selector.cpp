#include "protocol/budget/holder_selector.h"

#include <utility>

namespace treecast {
namespace {

/// A member probes this many candidates, apart from the silent ones.
constexpr size_t kWindowSize = 8;
constexpr uint32_t kMaxUnansweredCount = 5;
/// The interval of the probes, except for those of and to the holder, and for a candidate that has yet to answer.
constexpr Duration kProbeInterval = kMaxUnansweredCount * kHeartbeatInterval;
/// A longer round trip within a site shows a congested link between the two members.
constexpr Duration kMaxTimelyRoundTripTime = 250ms;
constexpr Duration kMaxRoundTripTime = 10s;
/// The path to a candidate is impaired if more than this share of its answers are late or need a retry.
constexpr double kMaxDelayedShare = 0.3;
constexpr Duration kResignationDuration = 30s;

bool is_silent(const HolderSelector::Candidate& candidate) { return candidate.unanswered_count > kMaxUnansweredCount; }

bool is_responsive(const HolderSelector::Candidate& candidate) {
  return candidate.is_self || (candidate.has_answered && !is_silent(candidate));
}

}  // namespace

void HolderSelector::set_rosters(const std::vector<const TransferContext*>& contexts) {
  Candidates candidates;
  for (const TransferContext* context : contexts) {
    const std::vector<Member>& members = context->topology->roster.members;
    for (const Member& member : members) {
      if (member.site != members[context->self].site) continue;
      const bool is_self = &member == &members[context->self];
      if (!member.has_address() && !is_self) continue;
      const uint64_t rank = NameHash::compute(member.address.to_string()).whole_name;
      const auto known = candidates_.find(rank);
      candidates.try_emplace(rank, known == candidates_.end() ? Candidate{member.address, is_self} : known->second);
    }
  }
  candidates_ = std::move(candidates);
  if (holder_rank_ && !candidates_.contains(*holder_rank_)) holder_rank_.reset();
}

void HolderSelector::restart() {
  holder_rank_.reset();
  for (auto& [rank, candidate] : candidates_) {
    candidate.has_answered = false;
    if (!is_silent(candidate)) candidate.unanswered_count = 0;
  }
}

void HolderSelector::handle_reply(const BudgetReply& reply, TimePoint arrival_time) {
  const auto entry = candidates_.find(reply.token ^ token_mask_);
  const Duration round_trip_time =
      std::max<Duration>(subtract_timestamps(to_timestamp(arrival_time), reply.echoed_timestamp), 0s);
  if (entry == candidates_.end() || round_trip_time > kMaxRoundTripTime) return;
  Candidate& candidate = entry->second;
  if (!is_silent(candidate)) {
    const bool is_retry = candidate.unanswered_count > 1 + round_trip_time / kHeartbeatInterval;
    const bool is_delayed = is_retry || round_trip_time > kMaxTimelyRoundTripTime;
    candidate.delayed_share += ((is_delayed ? 1 : 0) - candidate.delayed_share) / 4;
  }
  candidate.has_answered = true;
  candidate.is_holder = reply.is_holder;
  candidate.unanswered_count = 0;
  candidate.round_trip_time += (round_trip_time - candidate.round_trip_time) / 4;
}

void HolderSelector::poll(const TransferContext& context, bool is_self_holder, PollTimer& timer) {
  const auto window_end = find_window_end();
  if (is_self_holder && !is_resigned(timer.now) && should_resign(window_end)) {
    context.write_log(LogLevel::kDebug, "resigning as the site's budget holder");
    resignation_end_ = timer.now + kResignationDuration;
  }
  for (auto entry = candidates_.begin(); entry != window_end; ++entry) {
    if (entry->second.is_self) entry->second.is_holder = is_self_holder;
    probe_candidate(entry->first, entry->second, context, timer);
  }
  if (holder_rank_) probe_candidate(*holder_rank_, candidates_.at(*holder_rank_), context, timer);
  const std::optional<uint64_t> previous_rank = holder_rank_;
  select_holder(window_end, timer.now);
  if (holder_rank_ && holder_rank_ != previous_rank)
    context.write_log(LogLevel::kDebug, "the site's budget holder is {}", get_holder()->address.to_string());
}

// Until a candidate answers, the window doubles with each timeout, because most of the site may be down.
HolderSelector::Candidates::iterator HolderSelector::find_window_end() {
  size_t remaining_count = kWindowSize;
  bool has_responsive = false;
  auto entry = candidates_.begin();
  for (; entry != candidates_.end() && remaining_count > 0; ++entry) {
    if (!is_silent(entry->second)) {
      --remaining_count;
      if (is_responsive(entry->second) && !std::exchange(has_responsive, true))
        remaining_count = std::min(remaining_count, kWindowSize);
    } else if (!has_responsive) {
      ++remaining_count;
    }
  }
  return entry;
}

void HolderSelector::probe_candidate(uint64_t rank, Candidate& candidate, const TransferContext& context,
                                     PollTimer& timer) const {
  if (candidate.is_self) return;
  const auto get_deadline = [&] {
    const bool is_self_holder = holder_rank_ && get_holder()->is_self;
    const bool is_urgent =
        rank == holder_rank_ || ((candidate.unanswered_count > 0 || is_self_holder) && !is_silent(candidate));
    return candidate.probe_time + (is_urgent ? kHeartbeatInterval : kProbeInterval);
  };
  if (!timer.is_due(get_deadline())) return;
  candidate.probe_time = timer.now;
  candidate.unanswered_count = std::min(candidate.unanswered_count, kMaxUnansweredCount) + 1;
  context.send(candidate.address, BudgetRequest{.token = rank ^ token_mask_,
                                                .timestamp = to_timestamp(timer.now),
                                                .dscp = context.get_announcement().dscp});
  timer.schedule(get_deadline());
}

// Only the holder judges its link, because members that disagreed about it would use two holders. The last candidate
// stays, so that a site whose links are all impaired keeps one.
bool HolderSelector::should_resign(Candidates::iterator window_end) const {
  int margin = 0;
  bool has_successor = false;
  bool is_after_self = false;
  for (auto entry = candidates_.begin(); entry != window_end; ++entry) {
    const Candidate& candidate = entry->second;
    is_after_self |= candidate.is_self;
    if (candidate.is_self || !is_responsive(candidate)) continue;
    has_successor |= is_after_self;
    margin += candidate.delayed_share > kMaxDelayedShare ? 1 : -1;
  }
  return has_successor && margin > 0;
}

void HolderSelector::select_holder(Candidates::iterator window_end, TimePoint now) {
  if (const Candidate* holder = get_holder();
      holder && (!is_responsive(*holder) || (holder->is_self && is_resigned(now))))
    holder_rank_.reset();
  std::optional<uint64_t> first_rank;
  bool is_undecided = false;
  for (auto entry = candidates_.begin(); entry != window_end && entry->first != holder_rank_; ++entry) {
    const auto& [rank, candidate] = *entry;
    if (candidate.is_self && is_resigned(now)) continue;
    if (!is_responsive(candidate)) {
      // A candidate after the first responsive one matters only if it is a holder, so it gets one probe's time.
      is_undecided |= !is_silent(candidate) && (!first_rank || candidate.unanswered_count <= 1);
    } else if (candidate.is_holder) {
      holder_rank_ = rank;
      return;
    } else if (!first_rank) {
      first_rank = rank;
    }
  }
  if (holder_rank_ || is_undecided) return;
  holder_rank_ = first_rank;
  // Nobody else is left.
  if (!first_rank && window_end == candidates_.end()) resignation_end_ = kInfinitePast;
}

}  // namespace treecast
