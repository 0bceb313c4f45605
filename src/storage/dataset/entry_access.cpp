#include "storage/dataset/entry_access.h"

#include <algorithm>

namespace treecast {
namespace {

constexpr uint32_t kReadBits = 04;
constexpr uint32_t kListBits = 05;

/// The three permission bits that both the group and other users have.
uint32_t get_common_bits(uint32_t mode) { return mode & (mode >> 3) & 07; }

/// A user may belong to further groups, whose bits then apply instead of those of other users.
bool has_access(const ManifestEntry& entry, GroupIndex group_index, uint32_t bits) {
  const bool is_own_group = group_index != kNoGroup && entry.group_index == group_index;
  return ((is_own_group ? entry.mode >> 3 : get_common_bits(entry.mode)) & bits) == bits;
}

bool resolve_group(FileSystem& file_system, const Path& probe_path, ManifestGroup& group) {
  const std::optional<uint32_t> group_id = file_system.find_group_id(group.name);
  if (!group_id) return false;
  group.id = *group_id;
  file_system.set_mode(probe_path, 0600);
  return file_system.try_set_group(probe_path, group.id);
}

}  // namespace

void resolve_published_access(FileSystem& file_system, const Path& probe_path, Manifest& manifest) {
  std::vector<bool> is_resolved;
  is_resolved.reserve(manifest.groups.size());
  for (ManifestGroup& group : manifest.groups) is_resolved.push_back(resolve_group(file_system, probe_path, group));
  const auto resolve_access = [&](EntryType type, uint16_t& mode, GroupIndex& group_index) {
    if (group_index != kNoGroup && !is_resolved[group_index]) group_index = kNoGroup;
    if (group_index == kNoGroup) mode = (mode & 0700) | (get_common_bits(mode) * 011);
    mode = (mode & 0555) | (type == EntryType::kDirectory ? 0500 : 0400);
  };
  resolve_access(EntryType::kDirectory, manifest.root_mode, manifest.root_group_index);
  for (ManifestEntry& entry : manifest.entries) resolve_access(entry.type, entry.mode, entry.group_index);
}

std::vector<size_t> list_visible_entries(const Manifest& manifest, GroupIndex group_index) {
  if (!has_access(manifest.get_root_entry(), group_index, kListBits)) return {};
  std::vector<size_t> indexes;
  std::string hidden_prefix = "/";
  for (size_t index = 0; index < manifest.entries.size(); ++index) {
    const ManifestEntry& entry = manifest.entries[index];
    if (entry.path.starts_with(hidden_prefix)) continue;
    indexes.push_back(index);
    if (entry.type == EntryType::kDirectory && !has_access(entry, group_index, kListBits)) {
      hidden_prefix = entry.path + "/";
    }
  }
  return indexes;
}

std::optional<GroupIndex> find_metadata_readers(const Manifest& manifest, MetadataScope scope) {
  const auto is_hidden = [scope](const ManifestEntry& entry, GroupIndex group_index) {
    if (entry.type == EntryType::kDirectory) return !has_access(entry, group_index, kListBits);
    return entry.type == EntryType::kFile && scope == MetadataScope::kNamesAndDigests &&
           !has_access(entry, group_index, kReadBits);
  };
  GroupIndex readers = kNoGroup;
  const auto narrow_readers = [&](const ManifestEntry& entry) {
    if (readers == kNoGroup && is_hidden(entry, readers)) readers = entry.group_index;
    return !is_hidden(entry, readers);
  };
  const bool has_readers =
      narrow_readers(manifest.get_root_entry()) && std::ranges::all_of(manifest.entries, narrow_readers);
  return has_readers ? std::optional(readers) : std::nullopt;
}

void set_metadata_readers(FileSystem& file_system, const Path& path, const Manifest& manifest,
                          std::optional<GroupIndex> readers) {
  const std::optional<FileStatus> previous = file_system.get_status(path);
  file_system.remove_acl(path);
  const bool has_group =
      readers && readers != kNoGroup && file_system.try_set_group(path, manifest.groups[*readers].id);
  const uint32_t restricted_mode = has_group ? 0640 : 0600;
  const uint32_t mode = readers == kNoGroup ? 0644 : restricted_mode;
  file_system.set_mode(path, mode);
  if (!previous || previous->mode != mode || has_group) file_system.sync_paths({&path, 1});
}

}  // namespace treecast
