#pragma once

#include <map>

#include "storage/source/source_tree.h"

namespace treecast {

/// Throws Error if `tree` has a group without a name, and a group of `previous`, the manifest of the version `label`,
/// has lost its name. A directory service that is down may report every group as unknown.
void check_groups_resolve(FileSystem& file_system, const SourceTree& tree, const Manifest& previous,
                          const std::string& label);

/// Translates the permissions of source entries into a mode and a named group that admit no further user. Every
/// function throws Error.
class SourceAccessReader {
 public:
  struct Access {
    uint16_t mode = 0;
    uint32_t group_id = 0;
  };

  /// Appends to the groups and the restricting directories of `tree`.
  SourceAccessReader(FileSystem& file_system, SourceTree& tree) : file_system_(file_system), tree_(tree) {}

  /// Removes from `access` the users who cannot search every ancestor of the canonical form of `path`. Skips
  /// `copied_directory` and its ancestors, whose restrictions the copy already has.
  Access restrict_by_ancestors(Access access, const Path& path, const std::optional<Path>& copied_directory = {});
  GroupIndex find_group_index(Access access);

 private:
  FileSystem& file_system_;
  SourceTree& tree_;
  std::map<uint32_t, GroupIndex> indexes_by_group_id_;
};

/// `status` is that of `path`. Throws Error.
SourceAccessReader::Access read_source_access(FileSystem& file_system, const Path& path, const FileStatus& status);

}  // namespace treecast
