#include "storage/dataset/tree_snapshot.h"

#include "storage/common/frame_sink.h"
#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/entry_access.h"
#include "storage/dataset/snapshot_record.h"
#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

Path get_class_path(Path path, UserClass user_class) {
  return path.replace_extension(user_class == UserClass::kGroup ? "group" : "other");
}

/// Loads the fullest snapshot that the calling user can read.
std::optional<SnapshotRecord> load_readable_record(FileSystem& file_system, const Path& path) {
  std::exception_ptr error;
  for (const Path& candidate :
       {path, get_class_path(path, UserClass::kGroup), get_class_path(path, UserClass::kOther)}) {
    try {
      std::optional<SnapshotRecord> record = load_record<SnapshotRecord>(file_system, candidate);
      if (record || !error) return record;
    } catch (const Error&) {
      error = std::current_exception();
    }
  }
  std::rethrow_exception(error);
}

}  // namespace

TreeSnapshot::TreeSnapshot(ContentTree tree)
    : tree_(std::move(tree)),
      change_times_ns_(tree_.get_manifest().entries.size()),
      is_finished_(change_times_ns_.size()) {}

void TreeSnapshot::record_entry(size_t entry_index, const FileStatus& status) {
  change_times_ns_[entry_index] = status.change_time_ns;
  is_finished_[entry_index] = false;
}

void TreeSnapshot::record_all_entries() {
  for (size_t index = 0; index < change_times_ns_.size(); ++index) {
    const std::optional<FileStatus> status = tree_.get_status(index);
    if (status && status->type == FileType::kRegular) record_entry(index, *status);
  }
}

void TreeSnapshot::require_unchanged_entry(size_t entry_index) const {
  if (change_times_ns_[entry_index] == 0 || has_recorded_time(entry_index, tree_.get_status(entry_index))) return;
  throw StoredDataChangedError(tree_.get_path(entry_index));
}

void TreeSnapshot::finish_entry(size_t entry_index) {
  if (is_finished_[entry_index]) return;
  const Path path = tree_.get_path(entry_index);
  std::optional<FileStatus> status = tree_.get_file_system().get_status(path);
  if (!status || (change_times_ns_[entry_index] != 0 && !has_recorded_time(entry_index, status))) {
    throw StoredDataChangedError(path);
  }
  tree_.apply_attributes(tree_.get_manifest().entries[entry_index], path, *status);
  status = tree_.get_file_system().get_status(path);
  if (status && status->type == FileType::kRegular) record_entry(entry_index, *status);
}

void TreeSnapshot::finish_open_file(size_t entry_index, File& file) {
  const ManifestEntry& entry = tree_.get_manifest().entries[entry_index];
  if (const uint32_t mode = get_published_mode(entry); file.get_status().mode != mode) file.set_mode(mode);
  file.set_modification_time(entry.modification_time_ns);
  record_entry(entry_index, file.get_status());
  is_finished_[entry_index] = true;
}

void TreeSnapshot::require_unchanged_tree() const {
  for (size_t index = 0; index < change_times_ns_.size(); ++index) {
    if (is_entry_changed(index)) throw StoredDataChangedError(tree_.get_path(index));
  }
  if (tree_.count_stored_entries() != change_times_ns_.size()) throw StoredDataChangedError(tree_.get_root());
}

void TreeSnapshot::save(FileSystem& file_system, const Path& path) const {
  const uint32_t mode = compute_metadata_mode(tree_.get_manifest(), MetadataScope::kNames);
  for (const UserClass user_class : {UserClass::kGroup, UserClass::kOther}) {
    const auto read_bit = static_cast<uint32_t>(user_class);
    if ((mode & read_bit) != 0) continue;
    select_entries(list_visible_entries(tree_.get_manifest(), user_class))
        .save_file(file_system, get_class_path(path, user_class), 0600 | read_bit);
  }
  save_file(file_system, path, mode);
}

TreeSnapshot TreeSnapshot::select_entries(const std::vector<size_t>& entry_indexes) const {
  const auto manifest = std::make_shared<Manifest>();
  TreeSnapshot selection({tree_.get_file_system(), tree_.get_root(), manifest});
  for (const size_t index : entry_indexes) {
    manifest->entries.push_back(tree_.get_manifest().entries[index]);
    selection.change_times_ns_.push_back(change_times_ns_[index]);
  }
  return selection;
}

void TreeSnapshot::save_file(FileSystem& file_system, const Path& path, uint32_t mode) const {
  const Bytes record = encode_record(SnapshotRecord{encode_manifest(tree_.get_manifest()), change_times_ns_});
  if (read_file(file_system, path) != record) replace_file(file_system, path, record, mode);
}

std::optional<Path> TreeSnapshot::find_changed_path(FileSystem& file_system, const Path& data_directory,
                                                    const PublishedVersion& version) {
  const TransferIdentity& transfer = version.record.transfer;
  const Path path = DatasetLayout(data_directory, transfer.name).get_snapshot_path(transfer.id);
  std::optional<SnapshotRecord> record = load_readable_record(file_system, path);
  std::optional<Manifest> manifest = record ? decode_manifest(record->encoded_manifest) : std::nullopt;
  if (!manifest || manifest->entries.size() != record->change_times_ns.size()) return path;

  TreeSnapshot snapshot({file_system, version.directory, std::make_shared<Manifest>(std::move(*manifest))});
  snapshot.change_times_ns_ = std::move(record->change_times_ns);
  for (size_t index = 0; index < snapshot.change_times_ns_.size(); ++index) {
    try {
      if (snapshot.is_entry_changed(index)) return snapshot.tree_.get_path(index);
    } catch (const Error&) {
      // A job of this user cannot open the entry either.
    }
  }
  return std::nullopt;
}

bool TreeSnapshot::has_recorded_time(size_t entry_index, const std::optional<FileStatus>& status) const {
  return status && static_cast<uint64_t>(status->change_time_ns) == change_times_ns_[entry_index];
}

bool TreeSnapshot::is_entry_changed(size_t entry_index) const {
  const std::optional<FileStatus> status = tree_.get_status(entry_index);
  const ManifestEntry& entry = tree_.get_manifest().entries[entry_index];
  return tree_.compare_entry(entry, status) ||
         (entry.type == EntryType::kFile && !has_recorded_time(entry_index, status));
}

}  // namespace treecast
