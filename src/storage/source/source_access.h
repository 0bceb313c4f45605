#pragma once

#include <map>

#include "storage/fs/file_system.h"
#include "storage/log/manifest.h"

namespace treecast {

/// Translates the permissions of source entries into a mode and a named group that admit no further user.
class SourceAccessReader {
 public:
  struct Access {
    uint16_t mode = 0;
    GroupIndex group_index = kNoGroup;
  };

  explicit SourceAccessReader(FileSystem& file_system) : file_system_(file_system) {}

  /// `status` is that of `path`. Appends to `groups`, which is the same in every call. Throws Error.
  Access read_access(const Path& path, const FileStatus& status, std::vector<ManifestGroup>& groups);

 private:
  FileSystem& file_system_;
  std::map<uint32_t, GroupIndex> indexes_by_group_id_;
};

}  // namespace treecast
