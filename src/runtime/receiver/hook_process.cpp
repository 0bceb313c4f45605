#include "runtime/receiver/hook_process.h"

#include <unistd.h>

#include "runtime/spawn.h"

namespace treecast {

pid_t spawn_shell_command(const std::string& command, const std::map<std::string, std::string>& variables,
                          int input_descriptor) {
  return spawn_process({"/bin/sh", "-c", command}, variables,
                       {{STDIN_FILENO, input_descriptor}, {STDOUT_FILENO, STDERR_FILENO}});
}

}  // namespace treecast
