#pragma once

#include <sys/types.h>

#include <set>
#include <string>
#include <vector>

namespace treecast {

/// Pipes are identified by their inode, and 0 means none.
struct GroupProcess {
  pid_t process_id = 0;
  pid_t parent_id = 0;
  pid_t group_id = 0;
  std::string name;
  bool ignores_sigterm = false;
  bool catches_sigterm = false;
  ino_t stdout_inode = 0;
  ino_t stderr_inode = 0;
  std::set<ino_t> written_inodes;
  /// Excludes the pipes that the process also writes, and those that it has inherited from the caller.
  std::set<ino_t> read_inodes;
  /// The pipe that is its stdin, or else the only one that it reads by name, as in `filter <(produce)`. A named FIFO
  /// counts only while the session writes it.
  ino_t input_inode = 0;
  bool is_input_closed = false;  ///< The input pipe has no writer.
};

/// Lists the live processes of a session from /proc: `timeout` and job control create further process groups in it.
/// A process whose descriptors are unreadable has no pipes.
std::vector<GroupProcess> list_group_processes(pid_t session_id);

}  // namespace treecast
