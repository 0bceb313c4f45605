#include "storage/common/job_scope.h"

#include <atomic>
#include <mutex>
#include <shared_mutex>

namespace treecast {

struct JobScope::State {
  Observer observer;
  bool is_cancellable = false;
  bool is_destroyed = false;  ///< Event loop only.
  std::atomic<bool> is_cancelled = false;
  std::shared_mutex running_mutex;  ///< Shared by the running jobs.
};

JobScope::JobScope(Observer observer) : state_(std::make_shared<State>()) { state_->observer = std::move(observer); }

JobScope::JobScope(std::optional<std::string>& first_error)
    : JobScope([&first_error](const std::exception_ptr& error) {
        try {
          if (error && !first_error) std::rethrow_exception(error);
        } catch (const std::exception& exception) {
          first_error = exception.what();
        }
      }) {
  state_->is_cancellable = true;
}

JobScope::~JobScope() {
  state_->is_destroyed = true;
  if (!state_->is_cancellable) return;
  state_->is_cancelled = true;
  const std::unique_lock lock(state_->running_mutex);
}

void JobScope::submit_job(Executor& executor, std::function<void()> work, std::function<void()> completion) {
  const auto error = std::make_shared<std::exception_ptr>();
  executor.submit(
      [state = state_, error, run = std::move(work)] {
        const std::shared_lock lock(state->running_mutex);
        try {
          if (!state->is_cancelled) run();
        } catch (const std::exception&) {
          *error = std::current_exception();
          if (state->is_cancellable) state->is_cancelled = true;
        }
      },
      [state = state_, error, complete = std::move(completion)] {
        if (state->is_destroyed) return;
        if (!*error && !state->is_cancelled) complete();
        state->observer(*error);
      });
}

}  // namespace treecast
