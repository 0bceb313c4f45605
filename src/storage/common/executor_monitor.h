#pragma once

#include <deque>
#include <memory>

#include "base/executor.h"
#include "base/time.h"

namespace treecast {

/// Passes jobs on to other executors, and measures for how long one of those has had jobs without completing any.
class ExecutorMonitor {
 public:
  /// The result is valid for the lifetime of this object.
  Executors wrap_executors(const Executors& executors);
  /// Returns the longest present stall. Call at least once a second: a longer gap counts as a pause of the process.
  Duration update_stall_time(TimePoint now);

 private:
  struct Progress {
    size_t pending_count = 0;
    Duration stall_time{};
  };
  struct MonitoredExecutor final : Executor {
    explicit MonitoredExecutor(Executor& executor) : target(executor) {}
    void submit(std::function<void()> work, std::function<void()> completion) override;

    Executor& target;
    std::shared_ptr<Progress> progress = std::make_shared<Progress>();  ///< Completions may outlive the monitor.
  };

  std::deque<MonitoredExecutor> executors_;
  TimePoint update_time_ = kInfinitePast;
};

}  // namespace treecast
