#pragma once

#include <exception>
#include <memory>
#include <optional>

#include "base/executor.h"

namespace treecast {

/// Submits jobs whose completions are cancelled when the scope is destroyed, so that they may refer to its owner.
/// The work itself always runs, and must share ownership of what it uses. Used on the event loop only.
class JobScope {
 public:
  /// Called after each completion with nullptr, or instead of the completion with what the work threw.
  using Observer = std::function<void(const std::exception_ptr& error)>;

  explicit JobScope(Observer observer) : observer_(std::make_shared<Observer>(std::move(observer))) {}

  /// Runs `work` on `executor`, and then passes its result, if it has one, to `completion` on the event loop.
  template <typename Work, typename Completion>
  void submit(Executor& executor, Work work, Completion completion) {
    using Result = std::invoke_result_t<Work&>;
    if constexpr (std::is_void_v<Result>) {
      submit(
          executor, [run = std::move(work)]() mutable { return run(), true; },
          [complete = std::move(completion)](bool) mutable { complete(); });
    } else {
      const auto outcome = std::make_shared<Outcome<Result>>();
      executor.submit([outcome, run = std::move(work)]() mutable { outcome->capture(run); },
                      [outcome, complete = std::move(completion), scope = std::weak_ptr(observer_)]() mutable {
                        const std::shared_ptr<Observer> observer = scope.lock();
                        if (!observer) return;
                        if (outcome->result) complete(std::move(*outcome->result));
                        (*observer)(outcome->error);
                      });
    }
  }

 private:
  template <typename Result>
  struct Outcome {
    std::optional<Result> result;
    std::exception_ptr error;

    void capture(auto& work) {
      try {
        result.emplace(work());
      } catch (const std::exception&) {
        error = std::current_exception();
      }
    }
  };

  std::shared_ptr<Observer> observer_;
};

}  // namespace treecast
