#pragma once

#include <sys/types.h>

#include <vector>

namespace treecast {

struct GroupProcess {
  pid_t process_id = 0;
  pid_t parent_id = 0;
  pid_t group_id = 0;
  bool is_filter = false;  ///< Its stdin is a pipe that another process of the session has open for writing.
  /// Its stdin has only the stderr of processes whose stdout is another pipe, or the output of loggers. It is no
  /// filter.
  bool is_logger = false;
  bool feeds_filter = false;  ///< It has a filter's stdin open for writing.
  bool ignores_sigterm = false;
  bool catches_sigterm = false;
  ino_t stdout_inode = 0;  ///< 0 unless stdout is a pipe.
};

/// Lists the live processes of a session from /proc: `timeout` and job control create further process groups in it.
/// A process whose descriptors are unreadable is no filter.
std::vector<GroupProcess> list_group_processes(pid_t session_id);

}  // namespace treecast
