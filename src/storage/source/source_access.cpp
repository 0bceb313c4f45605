#include "storage/source/source_access.h"

#include <fmt/format.h>

#include "storage/source/source_links.h"

namespace treecast {
namespace {

using Access = SourceAccessReader::Access;

constexpr uint16_t kGroupSearchBit = 010;
constexpr uint16_t kOtherSearchBit = 001;

/// Removes from `access` the users who cannot search `directory`.
Access intersect_access(Access access, Access directory) {
  const bool admits_group = (directory.mode & kGroupSearchBit) != 0;
  const bool admits_others = (directory.mode & kOtherSearchBit) != 0;
  if (admits_group != admits_others && access.group_id != directory.group_id) {
    // A mode distinguishes only one group, whose members may or may not be in the other.
    const int common_bits = access.mode & (access.mode >> 3) & 07;
    access = {static_cast<uint16_t>((access.mode & 0700) | (common_bits * 011)), directory.group_id};
  }
  access.mode &= 0700 | (admits_group ? 070 : 0) | (admits_others ? 07 : 0);
  return access;
}

}  // namespace

void check_groups_resolve(FileSystem& file_system, const SourceTree& tree, const Manifest& previous,
                          const std::string& label) {
  // With as many named groups as before, one may have been renamed.
  if (tree.unnamed_group_ids.empty() || tree.manifest.groups.size() >= previous.groups.size()) return;
  for (const ManifestGroup& group : previous.groups) {
    if (file_system.find_group_id(group.name)) continue;
    throw Error(
        fmt::format("cannot look up the group {} of the source, nor the group {:?} of version {:?}; if that group was "
                    "deleted, give the source another",
                    *tree.unnamed_group_ids.begin(), group.name, label));
  }
}

Access read_source_access(FileSystem& file_system, const Path& path, const FileStatus& status) {
  const uint32_t mask = status.type == FileType::kSymlink ? 0777 : file_system.read_acl_mode_mask(path);
  return {static_cast<uint16_t>(status.mode & mask), status.group_id};
}

Access SourceAccessReader::restrict_by_ancestors(Access access, const Path& path,
                                                 const std::optional<Path>& copied_directory) {
  if (tree_.options.access_rules != AccessRules::kWithParentModes) return access;
  const auto restrict_by = [&](const Path& directory, Access directory_access) {
    const uint16_t previous_mode = access.mode;
    access = intersect_access(access, directory_access);
    if (access.mode != previous_mode) tree_.restricting_directories.insert(directory);
  };
  const std::optional<Path> canonical_path = canonicalize_path(file_system_, path);
  if (!canonical_path) {
    // The working directory has an ancestor that not even this process can search.
    restrict_by(std::filesystem::absolute(path).parent_path(), {});
    return access;
  }
  const Path copied_path = copied_directory ? canonicalize_path(file_system_, *copied_directory).value_or("") : "";
  for (Path directory = *canonical_path; directory.has_relative_path();) {
    directory = directory.parent_path();
    if (std::ranges::mismatch(directory, copied_path).in1 == directory.end()) break;
    const std::optional<FileStatus> status = file_system_.get_status(directory);
    if (!status) throw SourceChangedError(directory);
    restrict_by(directory, read_source_access(file_system_, directory, *status));
  }
  return access;
}

GroupIndex SourceAccessReader::find_group_index(Access access) {
  if (!depends_on_group(access.mode) || tree_.options.access_rules == AccessRules::kRelease010) return kNoGroup;
  std::vector<ManifestGroup>& groups = tree_.manifest.groups;
  const auto [entry, is_new] = indexes_by_group_id_.try_emplace(access.group_id, kNoGroup);
  if (is_new && groups.size() < kNoGroup) {
    if (std::optional<std::string> name = file_system_.find_group_name(access.group_id)) {
      entry->second = static_cast<GroupIndex>(groups.size());
      groups.push_back({std::move(*name)});
    } else {
      tree_.unnamed_group_ids.insert(access.group_id);
    }
  }
  return entry->second;
}

}  // namespace treecast
