#pragma once

#include "base/time.h"

namespace treecast {

/// Blocks until the pipe at `descriptor` is empty or `deadline` passes. Returns false if its consumer has closed it
/// first. Returns true at once for any other kind of file.
bool wait_until_drained(int descriptor, TimePoint deadline);

}  // namespace treecast
