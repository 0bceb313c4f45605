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
  bool is_shell = false;
  bool is_runnable = false;
  bool is_multithreaded = false;
  bool has_unreadable_descriptors = false;
  ino_t stdout_inode = 0;
  ino_t stderr_inode = 0;
  std::set<ino_t> written_inodes;
  /// Excludes the pipes that the process also writes, and those that it has inherited from the caller.
  std::set<ino_t> read_inodes;
  /// The pipe that is its stdin, or else the only one that it reads by name, as in `filter <(produce)`. A named FIFO
  /// counts only while the session writes it. For a shell, its stdin before any redirection takes precedence.
  ino_t input_inode = 0;
  bool is_input_closed = false;      ///< The input pipe has no writer.
  bool has_input_candidate = false;  ///< It reads a pipe as its stdin or by name, even if input_inode is 0.
};

/// Lists the live processes of a session from /proc: `timeout` and job control create further process groups in it.
/// A process whose descriptors are unreadable has no pipes.
std::vector<GroupProcess> list_group_processes(pid_t session_id);

/// Returns the ancestors in `processes`, nearest first.
std::vector<const GroupProcess*> list_ancestors(const std::vector<GroupProcess>& processes,
                                                const GroupProcess& process);

/// Returns a new descriptor that writes the pipe `inode`, which one of `processes` reads, or -1.
int open_write_end(const std::vector<GroupProcess>& processes, ino_t inode);

/// Returns 0 if the process has been reaped.
pid_t read_parent_id(pid_t process_id);

/// True if a thread of the process sleeps in a read of a pipe, or in poll() or the like.
bool is_waiting_for_input(pid_t process_id);

/// True if the process's arguments name its input pipe and then a file that it does not write, as in `cat - FILE`.
bool has_file_argument_after_input(pid_t process_id);

}  // namespace treecast
