#include "storage/common/executor_monitor.h"

#include <algorithm>
#include <utility>

namespace treecast {
namespace {

constexpr Duration kMaxUpdateGap = 1s;

}  // namespace

Executors ExecutorMonitor::wrap_executors(const Executors& executors) {
  return {.hash = executors_.emplace_back(executors.hash),
          .write = executors_.emplace_back(executors.write),
          .sync = executors_.emplace_back(executors.sync),
          .read = executors_.emplace_back(executors.read),
          .background = executors_.emplace_back(executors.background),
          .stream = executors_.emplace_back(executors.stream),
          .pool = executors_.emplace_back(executors.pool)};
}

Duration ExecutorMonitor::update_stall_time(TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(update_time_, now), kMaxUpdateGap);
  Duration longest{};
  for (const MonitoredExecutor& executor : executors_) {
    if (executor.progress->pending_count > 0) longest = std::max(longest, executor.progress->stall_time += elapsed);
  }
  return longest;
}

void ExecutorMonitor::MonitoredExecutor::submit(std::function<void()> work, std::function<void()> completion) {
  ++progress->pending_count;
  target.submit(std::move(work), [state = progress, complete = std::move(completion)] {
    *state = {.pending_count = state->pending_count - 1};
    if (complete) complete();
  });
}

}  // namespace treecast
