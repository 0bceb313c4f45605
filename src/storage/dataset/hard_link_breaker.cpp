#include "storage/dataset/hard_link_breaker.h"

#include "storage/common/frame_sink.h"
#include "storage/dataset/disk_space.h"
#include "storage/fs/bad_blocks.h"
#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

bool copy_and_rename(const ContentTree& tree, const ManifestEntry& entry, uint64_t verified_size, bool allows_change,
                     bool keeps_access = false) {
  FileSystem& file_system = tree.get_file_system();
  const Path path = tree.get_root() / entry.path;
  const std::optional<FileStatus> status = file_system.get_status(path);
  if (!status) throw StoredDataChangedError(path);

  // After a crash, the copy is an extra entry, which re-verification removes.
  std::string copy_name = Path(entry.path).replace_filename(".treecast-copy");
  while (tree.get_manifest().find_entry(copy_name)) copy_name += '~';
  const Path copy_path = tree.get_root() / copy_name;
  add_permissions(file_system, path.parent_path(), 0200);
  remove_recursively(file_system, copy_path);
  const std::unique_ptr<File> source = file_system.open_file(path, OpenMode::kReadUncached);
  const bool is_complete =
      copy_contents(*source, *file_system.open_file(copy_path, OpenMode::kWritePrivate), entry.size, verified_size);
  if (keeps_access && is_complete) tree.apply_attributes(entry, copy_path, file_system.get_status(copy_path).value());
  if (!allows_change && !tree.get_link_journal().is_unchanged_since(status->change_time_ns, source->get_status())) {
    throw StoredDataChangedError(path);
  }
  tree.get_link_journal().change_links({&path, 1}, [&](size_t) { file_system.rename(copy_path, path); });
  file_system.sync_directory(path.parent_path());
  return is_complete;
}

bool has_pinned_pages(FileSystem& file_system, const Path& path) try {
  return file_system.has_pinned_pages(path);
} catch (const IoError&) {
  return false;  // The verification reports the file.
}

}  // namespace

bool break_hard_link(const ContentTree& tree, const ManifestEntry& entry, uint64_t verified_size) {
  const std::optional<FileStatus> status = tree.get_file_system().get_status(tree.get_root() / entry.path);
  return !status || status->link_count == 1 || replace_with_copy(tree, entry, verified_size);
}

bool replace_with_copy(const ContentTree& tree, const ManifestEntry& entry, uint64_t verified_size) {
  return copy_and_rename(tree, entry, verified_size, /*allows_change=*/false);
}

void replace_with_unverified_copy(const ContentTree& tree, const ManifestEntry& entry) {
  copy_and_rename(tree, entry, /*verified_size=*/0, /*allows_change=*/true);
}

void replace_pinned_files(const ContentTree& tree) {
  for (const ManifestEntry& entry : tree.get_manifest().entries) {
    if (entry.size > 0 && has_pinned_pages(tree.get_file_system(), tree.get_root() / entry.path) &&
        !is_disk_nearly_full(tree.get_file_system(), tree.get_root(), entry.size, /*inode_count=*/1)) {
      // Running jobs may open the file before its verification has ended.
      copy_and_rename(tree, entry, /*verified_size=*/0, /*allows_change=*/true, /*keeps_access=*/true);
    }
  }
}

}  // namespace treecast
