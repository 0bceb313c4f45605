#include "storage/dataset/snapshot_file.h"

#include <fmt/core.h>

#include <map>

#include "storage/dataset/entry_access.h"
#include "storage/dataset/snapshot_record.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

/// One partial snapshot for every user, and one for each group of a directory that cannot read the whole snapshot.
std::map<Path, GroupIndex> plan_partial_snapshots(const Path& path, const Manifest& manifest,
                                                  std::optional<GroupIndex> whole_readers) {
  if (whole_readers == kNoGroup) return {};
  std::map<Path, GroupIndex> readers_by_path{{get_public_snapshot_path(path), kNoGroup}};
  const auto add_group = [&](const ManifestEntry& entry) {
    if (entry.type != EntryType::kDirectory || entry.group_index == kNoGroup || entry.group_index == whole_readers) {
      return;
    }
    readers_by_path[get_group_snapshot_path(path, manifest.groups[entry.group_index].id)] = entry.group_index;
  };
  add_group(manifest.get_root_entry());
  std::ranges::for_each(manifest.entries, add_group);
  return readers_by_path;
}

void save_snapshot_file(FileSystem& file_system, const Path& path, const Manifest& manifest,
                        const std::vector<uint64_t>& change_times_ns, std::optional<GroupIndex> readers,
                        const std::vector<uint32_t>& partial_group_ids = {}) {
  SnapshotRecord record{encode_manifest(manifest), change_times_ns, {}, true, partial_group_ids};
  for (const ManifestGroup& group : manifest.groups) record.group_ids.push_back(group.id);
  const Bytes bytes = encode_record(record);
  const auto set_readers = [&](const Path& target) { set_metadata_readers(file_system, target, manifest, readers); };
  if (has_file_contents(file_system, path, bytes)) return set_readers(path);
  // A user who cannot read a snapshot checks fewer entries, so the file never appears without its readers.
  replace_file(file_system, path, bytes, readers == kNoGroup ? 0644 : 0600, set_readers);
}

}  // namespace

void save_snapshot(FileSystem& file_system, const Path& path, const Manifest& manifest,
                   const std::vector<uint64_t>& change_times_ns) {
  const std::optional<GroupIndex> whole_readers = find_metadata_readers(manifest, MetadataScope::kNames);
  const std::map<Path, GroupIndex> readers_by_path = plan_partial_snapshots(path, manifest, whole_readers);
  std::vector<uint32_t> group_ids;
  for (const auto& [partial_path, readers] : readers_by_path) {
    if (readers != kNoGroup) group_ids.push_back(manifest.groups[readers].id);
  }
  for (const auto& [partial_path, readers] : readers_by_path) {
    StoredSnapshot partial{{{}, manifest.root_mode, manifest.root_group_index, manifest.groups}};
    for (const size_t index : list_visible_entries(manifest, readers)) {
      partial.manifest.entries.push_back(manifest.entries[index]);
      partial.change_times_ns.push_back(change_times_ns[index]);
    }
    save_snapshot_file(file_system, partial_path, partial.manifest, partial.change_times_ns, readers, group_ids);
  }
  save_snapshot_file(file_system, path, manifest, change_times_ns, whole_readers);
  for (const Path& partial_path : list_partial_snapshot_paths(file_system, path)) {
    if (!readers_by_path.contains(partial_path)) file_system.remove(partial_path);
  }
}

std::optional<StoredSnapshot> load_snapshot(FileSystem& file_system, const Path& path) {
  const std::optional<FileStatus> status = file_system.get_status(path);
  std::optional<SnapshotRecord> record = load_record_if_readable<SnapshotRecord>(file_system, path);
  std::optional<Manifest> manifest = record && status ? decode_manifest(record->encoded_manifest) : std::nullopt;
  if (!manifest || manifest->entries.size() != record->change_times_ns.size()) return std::nullopt;
  record->group_ids.resize(manifest->groups.size(), status->group_id);
  for (size_t index = 0; index < manifest->groups.size(); ++index) {
    manifest->groups[index].id = record->group_ids[index];
  }
  return StoredSnapshot{std::move(*manifest), std::move(record->change_times_ns)};
}

bool has_partial_snapshots(FileSystem& file_system, const Path& path) {
  const std::optional<StoredSnapshot> whole = load_snapshot(file_system, path);
  if (!whole) return false;
  const std::optional<GroupIndex> whole_readers = find_metadata_readers(whole->manifest, MetadataScope::kNames);
  return std::ranges::all_of(plan_partial_snapshots(path, whole->manifest, whole_readers),
                             [&](const auto& entry) { return load_snapshot(file_system, entry.first).has_value(); });
}

std::vector<Path> list_partial_snapshot_paths(FileSystem& file_system, const Path& path) {
  std::vector<Path> paths;
  for (const std::string& name : file_system.list_directory(path.parent_path())) {
    if (name.starts_with(path.filename().string() + ".")) paths.push_back(path.parent_path() / name);
  }
  return paths;
}

Path get_public_snapshot_path(const Path& path) { return path.string() + ".other"; }

Path get_group_snapshot_path(const Path& path, uint32_t group_id) {
  return fmt::format("{}.group-{}", path.string(), group_id);
}

}  // namespace treecast
