#pragma once

#include <cstdint>

#include "base/time.h"

namespace treecast {

enum class PipeState : uint8_t {
  kDrained,
  kClosed,  ///< The consumer has closed the pipe before it was empty.
  kUnread,
};

/// Blocks until the pipe at `descriptor` is empty or closed, or `deadline` passes. Any other kind of file is drained.
PipeState wait_until_drained(int descriptor, TimePoint deadline);

}  // namespace treecast
