#pragma once

#include <functional>

namespace treecast {

/// Calls `action` with each index below `count`, on the calling thread and up to `max_thread_count` - 1 new ones.
/// Returns once all calls have ended, and then rethrows one exception.
void run_on_threads(size_t count, size_t max_thread_count, const std::function<void(size_t index)>& action);

}  // namespace treecast
