#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace treecast {

/// Files that replace the standard streams of a child process.
struct Redirections {
  std::filesystem::path input = "/dev/null";
  std::filesystem::path output = "/dev/null";
  std::optional<std::filesystem::path> log;  ///< If unset, stderr is inherited.
};

/// Another process of this executable. It is killed when this object or the creating thread ends.
class ChildProcess {
 public:
  ChildProcess(std::vector<std::string> arguments, const Redirections& redirections);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  /// Returns the exit code, or 128 plus the number of the fatal signal.
  int wait_for_exit();
  /// Polls `is_ready` until it returns true. Throws Error if the process exits first.
  void wait_until_ready(const std::function<bool()>& is_ready);
  /// Names the subcommand and its exit code, with the last line of its log. The process must have exited.
  std::string describe_exit() const;

 private:
  bool has_exited();

  std::string subcommand_;
  std::optional<std::filesystem::path> log_path_;
  pid_t process_id_ = 0;
  std::optional<int> exit_code_;
};

}  // namespace treecast
