#pragma once

#include "protocol/state/voter_list.h"
#include "protocol/timing.h"

namespace treecast {

/// Members keep reporting for this long after a verdict or a cancellation, so that the sender
/// learns without polling them that a majority has stored it.
constexpr Duration kVerdictReportTime = 2s;

/// The sender of a small transfer polls its members at once, beside their reports.
constexpr Duration compute_verdict_poll_delay(size_t member_count) {
  return member_count > kMaxSampleSize ? kVerdictReportTime : Duration();
}

}  // namespace treecast
