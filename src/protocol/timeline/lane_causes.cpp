#include "protocol/timeline/lane_causes.h"

#include <algorithm>

namespace treecast {

TimeCause LaneCauses::find_lane_cause(StripeIndex stripe, TimePoint now) const {
  const Lane& lane = cursor.get_lanes()[stripe];
  const Offset offset = missing.find_first(stripe, cursor.get_window().begin).begin;
  const std::deque<Candidate>& candidates = lane.get_router().get_candidates();
  const auto requested = std::ranges::find_if(
      candidates, [&](const Candidate& candidate) { return candidate.requested.contains_value(offset); });
  const Candidate* const supplier = requested == candidates.end() ? lane.get_router().get_parent() : &*requested;
  if (supplier == nullptr || !supplier->route) return TimeCause::kUpstream;
  const MemberIndex node = supplier->peer.get_node();
  const bool is_remote = context.is_remote(node);
  if (is_remote && is_budget_limited) return TimeCause::kSiteRate;
  if (supplier->holds(offset, now)) {
    if (is_remote) return TimeCause::kSiteLink;
    return node == kSenderIndex ? TimeCause::kSender : TimeCause::kLink;
  }
  const TimeCause cause = node == kSenderIndex ? TimeCause::kSender : supplier->route->cause;
  const bool is_site_cause = cause == TimeCause::kSiteLink || cause == TimeCause::kSiteRate;
  return cause == TimeCause::kSender || (is_site_cause && !is_remote) ? cause : TimeCause::kUpstream;
}

std::optional<TimeCause> LaneCauses::find_main_cause(TimePoint now) const {
  const Range gap = missing.find_first({cursor.get_window().begin, context.sender.sent_end});
  if (gap.empty()) return std::nullopt;
  // The lanes beyond one block of each stripe may only wait for the horizon to advance.
  const uint64_t cycle_size = context.layout.get_run_size() * context.layout.get_stripe_count();
  const Offset end = std::min(context.reuse_map.advance_offset(gap.begin, cycle_size), context.sender.sent_end);
  std::array<uint32_t, kTimeCauseCount> lane_counts{};
  for (StripeIndex stripe = 0; stripe < context.layout.get_stripe_count(); ++stripe) {
    if (missing.find_first(stripe, gap.begin).begin < end)
      ++lane_counts.at(static_cast<size_t>(find_lane_cause(stripe, now)));
  }
  return static_cast<TimeCause>(std::ranges::max_element(lane_counts) - lane_counts.begin());
}

}  // namespace treecast
