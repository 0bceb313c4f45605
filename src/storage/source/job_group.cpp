#include "storage/source/job_group.h"

#include <atomic>
#include <mutex>
#include <shared_mutex>

namespace treecast {

struct JobGroup::State {
  std::optional<std::string>* error = nullptr;  ///< Null once the group is destroyed. Event loop only.
  std::atomic<bool> is_cancelled = false;
  std::shared_mutex running_mutex;  ///< Shared by the running jobs.
};

JobGroup::JobGroup(std::optional<std::string>& error) : state_(std::make_shared<State>()) { state_->error = &error; }

JobGroup::~JobGroup() {
  state_->error = nullptr;
  state_->is_cancelled = true;
  const std::unique_lock lock(state_->running_mutex);
}

void JobGroup::submit(Executor& executor, std::function<void()> work, std::function<void()> completion) {
  const auto failure = std::make_shared<std::optional<std::string>>();
  executor.submit(
      [state = state_, failure, run_work = std::move(work)] {
        const std::shared_lock lock(state->running_mutex);
        try {
          if (!state->is_cancelled) run_work();
        } catch (const std::exception& exception) {
          *failure = exception.what();
          state->is_cancelled = true;
        }
      },
      [state = state_, failure, run_completion = std::move(completion)] {
        if (*failure && state->error && !*state->error) *state->error = *failure;
        if (!state->is_cancelled) run_completion();
      });
}

}  // namespace treecast
