#pragma once

#include <deque>
#include <memory>

#include "base/executor.h"

namespace treecast {

/// Runs jobs concurrently on a pool, but completes them in the order of their submission. The completion of an empty
/// job therefore shows that all earlier ones have finished.
class OrderedExecutor final : public Executor {
 public:
  explicit OrderedExecutor(Executor& pool) : pool_(pool) {}

  void submit(std::function<void()> work, std::function<void()> completion) override;

 private:
  struct Job {
    std::function<void()> completion;
    bool is_finished = false;
  };

  Executor& pool_;
  /// The pool's completions may outlive this object.
  std::shared_ptr<std::deque<Job>> jobs_ = std::make_shared<std::deque<Job>>();
};

}  // namespace treecast
