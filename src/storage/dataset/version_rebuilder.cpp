#include "storage/dataset/version_rebuilder.h"

#include "storage/dataset/version_cleaner.h"
#include "storage/dataset/version_locks.h"
#include "storage/dataset/version_publisher.h"
#include "storage/fs/bad_blocks.h"
#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

/// Returns the indexes of the non-empty files, or nullopt if one is missing or too short.
std::optional<std::vector<size_t>> list_stored_files(const ContentTree& tree) {
  std::vector<size_t> indexes;
  std::string skipped_prefix = "/";  // A link that has replaced a directory could lead out of the tree.
  for (size_t index = 0; index < tree.get_manifest().entries.size(); ++index) {
    const ManifestEntry& entry = tree.get_manifest().entries[index];
    const bool is_skipped = entry.path.starts_with(skipped_prefix);
    const std::optional<FileStatus> status = is_skipped ? std::nullopt : tree.get_status(index);
    if (entry.type == EntryType::kDirectory && !is_skipped && tree.compare_entry(entry, status))
      skipped_prefix = entry.path + "/";
    if (entry.size == 0) continue;
    if (!status || status->type != FileType::kRegular || status->size < entry.size) return std::nullopt;
    indexes.push_back(index);
  }
  return indexes;
}

/// Links the files, or copies them where that is refused. Returns false if bytes are unreadable.
bool add_files(const ContentTree& tree, const ContentTree& staged, std::span<const size_t> indexes) {
  FileSystem& file_system = tree.get_file_system();
  std::vector<Path> paths;
  for (const size_t index : indexes) paths.push_back(tree.get_path(index));
  tree.get_link_journal().change_links(paths, [&](size_t index) {
    std::ignore = file_system.try_create_hard_link(paths[index], staged.get_path(indexes[index]));
  });
  return std::ranges::all_of(indexes, [&](size_t index) {
    return staged.get_status(index) ||
           copy_contents(*file_system.open_file(tree.get_path(index), OpenMode::kReadUncached),
                         *staged.open_for_writing(index), tree.get_manifest().entries[index].size, /*verified_size=*/0);
  });
}

/// Returns FileType::kOther if `path` is missing or inaccessible.
FileType find_file_type(FileSystem& file_system, const Path& path) try {
  const std::optional<FileStatus> status = file_system.get_status(path);
  return status ? status->type : FileType::kOther;
} catch (const IoError& error) {
  if (is_resource_error(error)) throw;
  return FileType::kOther;
}

std::unique_ptr<File> open_if_readable(FileSystem& file_system, const Path& path) try {
  if (find_file_type(file_system, path) != FileType::kRegular) return nullptr;
  return file_system.open_file(path, OpenMode::kReadUncached);
} catch (const Error& error) {
  if (is_resource_error(error)) throw;
  return nullptr;
}

}  // namespace

void copy_missing_files(const ContentTree& staged, const Path& source_root, std::atomic<uint64_t>& copied_byte_count) {
  FileSystem& file_system = staged.get_file_system();
  // An interrupted copy must not count as a stored file.
  const Path copy_path = staged.get_root().parent_path() / ".copy.tmp";
  std::string skipped_prefix = "/";  // A link that has replaced a directory could lead out of the tree.
  for (const ManifestEntry& entry : staged.get_manifest().entries) {
    if (entry.path.starts_with(skipped_prefix)) continue;
    if (entry.type == EntryType::kDirectory) {
      staged.create_directory(entry);
      if (find_file_type(file_system, source_root / entry.path) != FileType::kDirectory)
        skipped_prefix = entry.path + "/";
    }
    if (entry.size == 0 || file_system.get_status(staged.get_root() / entry.path)) continue;
    const std::unique_ptr<File> source = open_if_readable(file_system, source_root / entry.path);
    if (!source) continue;
    file_system.remove(copy_path);
    copy_contents(*source, *file_system.open_file(copy_path, OpenMode::kWritePrivate), entry.size, /*verified_size=*/0);
    file_system.set_modification_time(copy_path, entry.modification_time_ns);
    file_system.rename(copy_path, staged.get_root() / entry.path);
    copied_byte_count += entry.size;
  }
}

bool rebuild_version_directory(const ContentTree& tree, const Path& data_directory, const TransferIdentity& transfer) {
  FileSystem& file_system = tree.get_file_system();
  const std::optional<std::vector<size_t>> indexes = list_stored_files(tree);
  if (!indexes) return false;
  const VersionPublisher publisher(file_system, data_directory, transfer);
  VersionCleaner cleaner(file_system, data_directory, transfer);
  const ContentTree staged(file_system, publisher.get_staging_directory(), tree.share_manifest());
  if (file_system.get_status(staged.get_root()) && !cleaner.retire_staging_directory())
    move_held_copy(file_system, {data_directory, transfer.name}, transfer.version, transfer.id);
  const DatasetLayout layout(data_directory, transfer.name);
  file_system.remove(layout.get_rebuild_mark_path(transfer.id));

  file_system.create_directory(staged.get_root());
  set_directory_permissions(file_system, staged.get_root(), 0700);
  for (const ManifestEntry& entry : tree.get_manifest().entries) {
    if (entry.type == EntryType::kDirectory) staged.create_directory(entry);
  }
  bool is_complete = true;
  for (std::span<const size_t> rest = *indexes; is_complete && !rest.empty();) {
    const std::span<const size_t> batch = rest.first(std::min(rest.size(), LinkJournal::kMaxBatchSize));
    is_complete = add_files(tree, staged, batch);
    rest = rest.subspan(batch.size());
  }
  if (is_complete) {
    staged.create_entries();
    // Running jobs must be able to read the new tree at once. A linked file keeps its attributes for now.
    for (size_t index = 0; index < tree.get_manifest().entries.size(); ++index) {
      const ManifestEntry& entry = tree.get_manifest().entries[index];
      const std::optional<FileStatus> status = staged.get_status(index);
      if (status && (entry.type != EntryType::kFile || status->link_count == 1))
        staged.apply_attributes(entry, staged.get_path(index), *status);
    }
    staged.apply_root_access(/*is_movable=*/true);
    std::vector<Path> paths = staged.list_sync_paths({{0, tree.get_manifest().entries.size()}});
    paths.push_back(staged.get_root());
    file_system.create_sync_group(staged.get_root())->sync(paths);
    publisher.install_directory();
    file_system.sync_paths(std::array{layout.get_versions_directory(), layout.get_log_directory(transfer.id)});
  }
  cleaner.retire_staging_directory();  // A later clean-up retires a copy that a job holds.
  return is_complete;
}

}  // namespace treecast
