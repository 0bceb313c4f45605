#include "storage/source/source_access.h"

namespace treecast {

SourceAccessReader::Access SourceAccessReader::read_access(const Path& path, const FileStatus& status,
                                                           std::vector<ManifestGroup>& groups) {
  const uint32_t mask = status.type == FileType::kSymlink ? 0777 : file_system_.read_acl_mode_mask(path);
  const auto mode = static_cast<uint16_t>(status.mode & mask);
  if (!depends_on_group(mode)) return {mode};
  const auto [entry, is_new] = indexes_by_group_id_.try_emplace(status.group_id, kNoGroup);
  if (is_new && groups.size() < kNoGroup) {
    if (std::optional<std::string> name = file_system_.find_group_name(status.group_id)) {
      entry->second = static_cast<GroupIndex>(groups.size());
      groups.push_back({std::move(*name)});
    }
  }
  return {mode, entry->second};
}

}  // namespace treecast
