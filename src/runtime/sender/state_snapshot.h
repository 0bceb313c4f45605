#pragma once

#include <list>

#include "storage/fs/posix_file.h"

namespace treecast {

/// A consistent copy of one dataset's state, taken without its lock. The copy is valid while this object exists.
class StateSnapshot {
 public:
  /// Makes `destination` a state directory with the state of `name`, except for its reports. Throws Error.
  StateSnapshot(const Path& state_directory, const std::string& name, const Path& destination);

 private:
  /// Omits the entries that vanish meanwhile.
  void copy_entry(const Path& source, const Path& target);

  FileSystem& file_system_;
  std::vector<Path> read_only_paths_;  ///< Large files that a push does not write, which links replace.
  std::list<PosixFile> linked_files_;  ///< Stay readable after a running sender has deleted them.
};

}  // namespace treecast
