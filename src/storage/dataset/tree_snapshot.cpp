#include "storage/dataset/tree_snapshot.h"

#include "storage/dataset/dataset_layout.h"
#include "storage/fs/file_operations.h"
#include "storage/replica/frame_sink.h"

namespace treecast {
namespace {

struct SnapshotRecord {
  Bytes encoded_manifest;
  std::vector<uint64_t> change_times_ns;

  void visit_fields(auto& visit) { visit(encoded_manifest, change_times_ns); }
};

}  // namespace

TreeSnapshot::TreeSnapshot(ContentTree tree)
    : tree_(std::move(tree)), change_times_ns_(tree_.get_manifest().entries.size()) {}

void TreeSnapshot::record_entry(size_t entry_index, const FileStatus& status) {
  change_times_ns_[entry_index] = status.change_time_ns;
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
  const Path path = tree_.get_path(entry_index);
  std::optional<FileStatus> status = tree_.get_file_system().get_status(path);
  if (!status || (change_times_ns_[entry_index] != 0 && !has_recorded_time(entry_index, status))) {
    throw StoredDataChangedError(path);
  }
  tree_.apply_attributes(tree_.get_manifest().entries[entry_index], path, *status);
  status = tree_.get_file_system().get_status(path);
  if (status && status->type == FileType::kRegular) record_entry(entry_index, *status);
}

void TreeSnapshot::require_unchanged_tree() const {
  for (size_t index = 0; index < change_times_ns_.size(); ++index) {
    if (is_entry_changed(index)) throw StoredDataChangedError(tree_.get_path(index));
  }
  if (tree_.count_stored_entries() != change_times_ns_.size()) throw StoredDataChangedError(tree_.get_root());
}

void TreeSnapshot::save(FileSystem& file_system, const Path& path) const {
  const Bytes record = wrap_record(encode(SnapshotRecord{encode_manifest(tree_.get_manifest()), change_times_ns_}));
  if (read_file(file_system, path) != record) replace_file(file_system, path, record);
}

std::optional<Path> TreeSnapshot::find_changed_path(FileSystem& file_system, const Path& data_directory,
                                                    const PublishedVersion& version) {
  const TransferIdentity& transfer = version.record.transfer;
  const Path path = DatasetLayout(data_directory, transfer.name).get_snapshot_path(transfer.id);
  std::optional<SnapshotRecord> record = load_record<SnapshotRecord>(file_system, path);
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
