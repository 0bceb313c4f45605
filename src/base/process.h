#pragma once

#include <sys/wait.h>

#include <string>
#include <vector>

namespace treecast {

/// Returns the null-terminated array that exec and posix_spawn take. It points into `strings`.
inline std::vector<char*> build_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

/// Converts a status from waitpid as a shell does: to the exit code, or 128 plus the number of the fatal signal.
inline int get_shell_exit_code(int wait_status) {
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 128 + WTERMSIG(wait_status);
}

}  // namespace treecast
