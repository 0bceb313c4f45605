#include "storage/fs/parallel_loop.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace treecast {

void run_on_threads(size_t count, size_t max_thread_count, const std::function<void(size_t)>& action) {
  std::atomic<size_t> next_index = 0;
  const auto run_actions = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) action(index);
  };
  // The default launch policy defers the call if no thread can be started.
  std::vector<std::future<void>> workers;
  while (workers.size() + 1 < std::min(count, max_thread_count)) workers.push_back(std::async(run_actions));
  run_actions();
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace treecast
