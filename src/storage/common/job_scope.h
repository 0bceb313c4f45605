#pragma once

#include <exception>
#include <memory>
#include <optional>
#include <string>

#include "base/executor.h"

namespace treecast {

/// Submits jobs whose work may throw, and whose completions are cancelled when the scope is destroyed, so that they
/// may refer to its owner. Used on the event loop only.
class JobScope {
 public:
  /// Called after each completion with nullptr, or instead of the completion with what the work threw.
  using Observer = std::function<void(const std::exception_ptr& error)>;

  /// The work always runs, even after the scope is destroyed, and must share ownership of what it uses.
  explicit JobScope(Observer observer);
  /// The first exception cancels all later jobs, and its message is stored in `first_error`. The destructor
  /// cancels them too, and waits for running work, which may therefore refer to an owner whose last member this is.
  explicit JobScope(std::optional<std::string>& first_error);
  JobScope(const JobScope&) = delete;
  JobScope& operator=(const JobScope&) = delete;
  ~JobScope();

  /// Runs `work` on `executor`, and then passes its result, if it has one, to `completion` on the event loop.
  template <typename Work, typename Completion>
  void submit(Executor& executor, Work work, Completion completion) {
    using Result = std::invoke_result_t<Work&>;
    if constexpr (std::is_void_v<Result>) {
      submit_job(executor, std::move(work), std::move(completion));
    } else {
      const auto result = std::make_shared<std::optional<Result>>();
      submit_job(
          executor, [result, run = std::move(work)]() mutable { result->emplace(run()); },
          [result, complete = std::move(completion)]() mutable { complete(std::move(**result)); });
    }
  }

 private:
  struct State;

  void submit_job(Executor& executor, std::function<void()> work, std::function<void()> completion);

  std::shared_ptr<State> state_;
};

}  // namespace treecast
