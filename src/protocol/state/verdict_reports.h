#pragma once

#include "protocol/state/voter_list.h"
#include "protocol/timing.h"

namespace treecast {

/// The members of a large transfer keep reporting for this long after a verdict or a cancellation, so that the sender
/// learns without polling them that a majority has stored it.
constexpr Duration kVerdictReportTime = 2s;

constexpr bool reports_after_verdict(size_t member_count) { return member_count > kMaxSampleSize; }

}  // namespace treecast
