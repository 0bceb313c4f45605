#include "sim/core/child_processes.h"

#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <map>
#include <system_error>

namespace treecast::sim {

void run_in_child_processes(Range indexes, uint32_t job_count, const std::function<int(uint64_t index)>& run_task,
                            const std::function<void(uint64_t index, int status)>& handle_exit) {
  std::map<pid_t, uint64_t> running_indexes;
  while (!indexes.empty() || !running_indexes.empty()) {
    for (; !indexes.empty() && running_indexes.size() < job_count; ++indexes.begin) {
      std::fflush(stdout);
      const pid_t child = fork();
      if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
      if (child == 0) {
        const int exit_code = run_task(indexes.begin);
        std::fflush(stdout);
        _exit(exit_code);
      }
      running_indexes[child] = indexes.begin;
    }
    int status = 0;
    const auto finished = running_indexes.extract(wait(&status));
    if (!finished) throw std::system_error(errno, std::generic_category(), "wait");
    handle_exit(finished.mapped(), status);
  }
}

}  // namespace treecast::sim
