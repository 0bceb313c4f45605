#pragma once

#include <sys/types.h>

#include <vector>

namespace treecast {

struct GroupProcess {
  pid_t process_id = 0;
  bool is_filter = false;  ///< Its stdin is a pipe that another process of the group has open for writing.
  bool ignores_sigterm = false;
  ino_t stdout_inode = 0;  ///< 0 unless stdout is a pipe.
};

/// Lists the live processes of a process group from /proc. One whose descriptors are unreadable is no filter.
std::vector<GroupProcess> list_group_processes(pid_t group_id);

}  // namespace treecast
