#pragma once

#include <sys/types.h>

#include <optional>

#include "net/descriptor.h"

namespace treecast {

/// A child process that sends SIGTERM and SIGCONT to the process group `group_id` if this process dies before the
/// destructor runs. The kernel resumes no process of a session leader's group, because that group is always orphaned.
class ResumeGuard {
 public:
  /// Logs a warning if the child cannot be started.
  explicit ResumeGuard(pid_t group_id);
  ResumeGuard(const ResumeGuard&) = delete;
  ResumeGuard& operator=(const ResumeGuard&) = delete;
  ~ResumeGuard();

 private:
  std::optional<Descriptor> write_end_;  ///< Of the child's stdin.
  pid_t process_id_ = 0;
};

}  // namespace treecast
