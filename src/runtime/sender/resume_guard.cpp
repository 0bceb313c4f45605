#include "runtime/sender/resume_guard.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "runtime/log.h"
#include "runtime/spawn.h"
#include "treecast/error.h"

namespace treecast {

ResumeGuard::ResumeGuard(pid_t group_id) {
  try {
    std::array<int, 2> pipe_ends{};
    check_system_call(pipe2(pipe_ends.data(), O_CLOEXEC), "pipe2");
    const Descriptor read_end(pipe_ends[0], "pipe2");
    write_end_.emplace(pipe_ends[1], "pipe2");
    const std::string script = fmt::format("exec >&- 2>&-; read line; kill -TERM -{0}; kill -CONT -{0}", group_id);
    process_id_ = spawn_process({"/bin/sh", "-c", script}, {}, {{STDIN_FILENO, read_end.get()}}, true);
  } catch (const Error& error) {
    write_log(LogSeverity::kWarning,
              fmt::format("the producer stays suspended if this process is killed: {}", error.what()));
  }
}

ResumeGuard::~ResumeGuard() {
  if (process_id_ == 0) return;
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

}  // namespace treecast
