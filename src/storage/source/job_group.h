#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/executor.h"

namespace treecast {

/// The executor jobs of one object for which any failure is final. Declare it as the owner's last member: jobs may
/// then refer to the owner, because none runs after the group is destroyed.
class JobGroup {
 public:
  /// The message of the first exception is stored in `error`, on the event loop.
  explicit JobGroup(std::optional<std::string>& error);
  JobGroup(const JobGroup&) = delete;
  /// Cancels the pending jobs and waits for the running ones.
  ~JobGroup();

  /// Like Executor::submit(), but `work` may throw, which cancels all later work and completions of the group.
  void submit(Executor& executor, std::function<void()> work, std::function<void()> completion);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace treecast
