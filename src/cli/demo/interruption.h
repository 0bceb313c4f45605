#pragma once

#include <atomic>

#include "treecast/error.h"

namespace treecast {

/// Set by the demo's signal handler.
inline std::atomic<bool> is_demo_interrupted = false;

/// Every loop of the demo calls this, so that a signal unwinds the stack and destructors clean up.
inline void check_interruption() {
  if (is_demo_interrupted) throw Error("interrupted");
}

}  // namespace treecast
