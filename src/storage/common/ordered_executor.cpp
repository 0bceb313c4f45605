#include "storage/common/ordered_executor.h"

namespace treecast {

void OrderedExecutor::submit(std::function<void()> work, std::function<void()> completion) {
  jobs_->push_back({std::move(completion)});
  pool_.submit(std::move(work), [jobs = jobs_, &job = jobs_->back()] {
    job.is_finished = true;
    while (!jobs->empty() && jobs->front().is_finished) {
      const std::function<void()> complete = std::move(jobs->front().completion);
      jobs->pop_front();
      if (complete) complete();
    }
  });
}

}  // namespace treecast
