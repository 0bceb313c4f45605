#pragma once

#include <functional>

#include "base/range_set.h"

namespace treecast::sim {

/// Calls `run_task` for each of `indexes` in a child process, whose exit code it returns, with at most `job_count`
/// at a time. Calls `handle_exit` in this process with each child's wait status.
void run_in_child_processes(Range indexes, uint32_t job_count, const std::function<int(uint64_t index)>& run_task,
                            const std::function<void(uint64_t index, int status)>& handle_exit);

}  // namespace treecast::sim
