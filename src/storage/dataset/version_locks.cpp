#include "storage/dataset/version_locks.h"

#include "storage/dataset/catalog.h"
#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

/// Followed by the name of a log directory, it names an empty file in the label's directory.
constexpr std::string_view kReplacedCopyPrefix = "replaced-";
/// The same for the name of an entry of the versions directory.
constexpr std::string_view kForeignCopyPrefix = "sibling-";

std::vector<Path> list_recorded_paths(FileSystem& file_system, const Path& label_directory, std::string_view prefix,
                                      const Path& parent) {
  std::vector<Path> paths;
  for (const std::string& name : file_system.list_directory(label_directory)) {
    if (name.starts_with(prefix)) paths.push_back(parent / name.substr(prefix.size()));
  }
  return paths;
}

// Not synced, because no lock survives a power loss.
void record_path(FileSystem& file_system, const Path& label_directory, std::string_view prefix, const Path& path) {
  file_system.create_directory(label_directory);
  file_system.open_file(label_directory / (std::string(prefix) + path.filename().string()), OpenMode::kWrite);
}

/// A hook that has outlived its receiver has no other hold.
bool is_hook_running(FileSystem& file_system, const DatasetLayout& layout, const std::string& label) {
  return has_file_contents(file_system, layout.get_hook_version_path(), {label.begin(), label.end()}) &&
         is_hook_locked(file_system, layout);
}

}  // namespace

bool is_hook_locked(FileSystem& file_system, const DatasetLayout& layout) {
  const Path path = layout.get_hook_lock_path();
  return file_system.get_status(path) && !file_system.open_file(path, OpenMode::kRead)->try_lock(LockMode::kShared);
}

bool try_lock_unheld_directory(File& directory) {
  return !directory.has_record_lock() && directory.try_lock(LockMode::kExclusive);
}

std::vector<Path> list_replacing_logs(FileSystem& file_system, const DatasetLayout& layout, const std::string& label) {
  return list_recorded_paths(file_system, layout.get_label_directory(label), kReplacedCopyPrefix,
                             layout.get_logs_directory());
}

bool is_version_held(FileSystem& file_system, const DatasetLayout& layout, const std::string& label) {
  if (is_hook_running(file_system, layout, label)) return true;
  const Path label_directory = layout.get_label_directory(label);
  if (file_system.get_status(label_directory) &&
      file_system.open_file(label_directory, OpenMode::kRead)->has_record_lock()) {
    return true;
  }
  std::vector<Path> copies =
      list_recorded_paths(file_system, label_directory, kForeignCopyPrefix, layout.get_versions_directory());
  copies.push_back(layout.get_version_directory(label));
  for (const Path& log : list_replacing_logs(file_system, layout, label))
    copies.push_back(DatasetLayout::get_staging_directory(log));
  // Releases before 0.4.0 did not record their replaced copies.
  if (const auto record = load_record_if_readable<VersionRecord>(file_system, layout.get_record_path(label))) {
    copies.push_back(DatasetLayout::get_staging_directory(layout.get_log_directory(record->transfer.id)));
  }
  return std::ranges::any_of(copies, [&](const Path& copy) {
    return file_system.get_status(copy) && !try_lock_unheld_directory(*file_system.open_file(copy, OpenMode::kRead));
  });
}

void move_held_copy(FileSystem& file_system, const DatasetLayout& layout, const std::string& label, TransferId id) {
  TransferId new_id = id;
  while (!file_system.create_directory(layout.get_log_directory(++new_id))) continue;
  record_replaced_copy(file_system, layout, label, new_id);
  const Path copy = DatasetLayout::get_staging_directory(layout.get_log_directory(id));
  add_permissions(file_system, copy, 0200);  // Moving a directory changes its ".." entry.
  file_system.rename(copy, DatasetLayout::get_staging_directory(layout.get_log_directory(new_id)));
}

void record_replaced_copy(FileSystem& file_system, const DatasetLayout& layout, const std::string& label,
                          TransferId id) {
  record_path(file_system, layout.get_label_directory(label), kReplacedCopyPrefix, layout.get_log_directory(id));
}

void record_foreign_copy(FileSystem& file_system, const DatasetLayout& layout, const std::string& label,
                         const Path& sibling) {
  record_path(file_system, layout.get_label_directory(label), kForeignCopyPrefix, sibling);
}

}  // namespace treecast
