#pragma once

#include "protocol/state/voter_list.h"
#include "protocol/timing.h"

namespace treecast {

/// Members keep reporting after a verdict or a cancellation. The sender of a large transfer waits this long for their
/// votes before it polls them, and that of a small one polls at once.
constexpr Duration compute_verdict_poll_delay(size_t member_count) { return member_count > kMaxSampleSize ? 2s : 0s; }

}  // namespace treecast
