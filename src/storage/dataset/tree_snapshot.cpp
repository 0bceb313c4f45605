#include "storage/dataset/tree_snapshot.h"

#include "storage/common/frame_sink.h"
#include "storage/dataset/entry_access.h"
#include "storage/dataset/hard_link_breaker.h"
#include "storage/dataset/snapshot_comparison.h"
#include "storage/dataset/snapshot_file.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

void copy_access(const Manifest& source, Manifest& target) {
  target.root_mode = source.root_mode;
  target.root_group_index = source.root_group_index;
  target.groups = source.groups;
  for (size_t index = 0; index < target.entries.size(); ++index) {
    target.entries[index].mode = source.entries[index].mode;
    target.entries[index].group_index = source.entries[index].group_index;
  }
}

}  // namespace

TreeSnapshot::TreeSnapshot(ContentTree tree)
    : tree_(std::move(tree)),
      change_times_ns_(tree_.get_manifest().entries.size()),
      is_finished_(change_times_ns_.size()) {}

void TreeSnapshot::record_entry(size_t entry_index, const FileStatus& status) {
  change_times_ns_[entry_index] = status.change_time_ns;
  is_finished_[entry_index] = 0;
}

void TreeSnapshot::record_finished_entry(size_t entry_index, const FileStatus& status) {
  record_entry(entry_index, status);
  is_finished_[entry_index] = 1;
}

void TreeSnapshot::record_all_entries() {
  tree_.get_file_system().run_concurrently(change_times_ns_.size(), [this](size_t index) {
    const std::optional<FileStatus> status = is_finished(index) ? std::nullopt : tree_.get_status(index);
    if (status && status->type == FileType::kRegular) change_times_ns_[index] = status->change_time_ns;
  });
}

void TreeSnapshot::require_unchanged_entry(size_t entry_index) const {
  if (change_times_ns_[entry_index] == 0 || has_recorded_time(entry_index, tree_.get_status(entry_index))) return;
  throw StoredDataChangedError(tree_.get_path(entry_index));
}

void TreeSnapshot::unshare_entry(size_t entry_index, uint64_t verified_size) {
  const std::optional<FileStatus> status =
      change_times_ns_[entry_index] != 0 ? tree_.get_status(entry_index) : std::nullopt;
  if (!status || status->link_count == 1) return;
  require_unchanged_entry(entry_index);
  const bool is_complete = break_hard_link(tree_, tree_.get_manifest().entries[entry_index], verified_size);
  const std::optional<FileStatus> copy_status = tree_.get_status(entry_index);
  if (!is_complete || !copy_status) throw StoredDataChangedError(tree_.get_path(entry_index));
  record_entry(entry_index, *copy_status);
}

std::vector<size_t> TreeSnapshot::list_changed_hard_links() const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < change_times_ns_.size(); ++index) {
    if (change_times_ns_[index] == 0 || tree_.get_manifest().entries[index].size == 0) continue;
    const std::optional<FileStatus> status = tree_.get_status(index);
    if (status && status->link_count > 1 && !has_recorded_time(index, status)) indexes.push_back(index);
  }
  return indexes;
}

void TreeSnapshot::release_unwritten_blocks(size_t entry_index) {
  const std::optional<FileStatus> status = tree_.get_status(entry_index);
  if (!status || status->link_count > 1) return;
  const std::vector<Range> holes =
      tree_.get_file_system().open_file(tree_.get_path(entry_index), OpenMode::kRead)->list_holes();
  if (holes.empty()) return;
  require_unchanged_entry(entry_index);
  const std::unique_ptr<File> file = tree_.open_for_writing(entry_index);
  for (const Range hole : holes) std::ignore = file->try_punch_hole(hole);
  record_entry(entry_index, file->get_status());
}

void TreeSnapshot::finish_entry(size_t entry_index) {
  if (is_finished_[entry_index] != 0) return;
  const Path path = tree_.get_path(entry_index);
  std::optional<FileStatus> status = tree_.get_file_system().get_status(path);
  if (!status || (change_times_ns_[entry_index] != 0 && !has_recorded_time(entry_index, status))) {
    throw StoredDataChangedError(path);
  }
  tree_.apply_attributes(tree_.get_manifest().entries[entry_index], path, *status);
  status = tree_.get_file_system().get_status(path);
  if (status) record_entry(entry_index, *status);
}

void TreeSnapshot::finish_open_file(size_t entry_index, File& file) {
  const ManifestEntry& entry = tree_.get_manifest().entries[entry_index];
  if (entry.group_index != kNoGroup) return record_entry(entry_index, file.get_status());
  tree_.get_file_system().remove_acl(tree_.get_path(entry_index));
  file.set_mode(entry.mode);
  file.set_modification_time(entry.modification_time_ns);
  record_finished_entry(entry_index, file.get_status());
}

void TreeSnapshot::require_unchanged_tree() const {
  std::vector<uint8_t> needs_journal(change_times_ns_.size());
  tree_.get_file_system().run_concurrently(change_times_ns_.size(), [&](size_t index) {
    const std::optional<FileStatus> status = tree_.get_status(index);
    if (!has_expected_attributes(index, status)) throw StoredDataChangedError(tree_.get_path(index));
    needs_journal[index] = static_cast<uint64_t>(status->change_time_ns) != change_times_ns_[index];
  });
  for (size_t index = 0; index < change_times_ns_.size(); ++index) {
    const bool needs_time =
        tree_.get_manifest().entries[index].type == EntryType::kFile || change_times_ns_[index] != 0;
    if (needs_journal[index] != 0 && needs_time && !has_recorded_time(index, tree_.get_status(index)))
      throw StoredDataChangedError(tree_.get_path(index));
  }
  if (tree_.count_stored_entries() != change_times_ns_.size()) throw StoredDataChangedError(tree_.get_root());
}

void TreeSnapshot::save(const Path& path) const {
  save_snapshot(tree_.get_file_system(), path, tree_.get_manifest(), change_times_ns_);
}

std::optional<Path> TreeSnapshot::find_changed_path(FileSystem& file_system, const Path& data_directory,
                                                    const PublishedVersion& version, bool* needs_rehash) {
  bool is_unconfirmed = false;
  const TransferIdentity& transfer = version.record.transfer;
  const DatasetLayout layout(data_directory, transfer.name);
  const Path path = layout.get_snapshot_path(transfer.id);
  const std::vector<std::unique_ptr<SnapshotReader>> snapshots = open_readable_snapshots(file_system, path);
  if (snapshots.empty()) return path;
  for (const std::unique_ptr<SnapshotReader>& snapshot : snapshots) {
    if (auto changed_path =
            compare_with_snapshot(file_system, version.directory, *snapshot, layout.get_link_journal_path(),
                                  needs_rehash ? *needs_rehash : is_unconfirmed)) {
      return changed_path;
    }
  }
  return std::nullopt;
}

bool TreeSnapshot::has_recorded_time(size_t entry_index, const std::optional<FileStatus>& status) const {
  if (!status) return false;
  if (static_cast<uint64_t>(status->change_time_ns) == change_times_ns_[entry_index]) return true;
  if (status->modification_time_ns != tree_.get_manifest().entries[entry_index].modification_time_ns) return false;
  return tree_.get_link_journal().is_unchanged_since(change_times_ns_[entry_index], *status);
}

bool TreeSnapshot::has_expected_attributes(size_t entry_index, const std::optional<FileStatus>& status) const {
  const ManifestEntry& entry = tree_.get_manifest().entries[entry_index];
  return !tree_.compare_entry(entry, status) && tree_.has_published_access(entry, *status);
}

bool needs_new_snapshot(FileSystem& file_system, const Path& data_directory, const PublishedVersion& version) {
  const TransferIdentity& transfer = version.record.transfer;
  bool needs_rehash = false;
  return TreeSnapshot::find_changed_path(file_system, data_directory, version, &needs_rehash) || needs_rehash ||
         !has_partial_snapshots(file_system,
                                DatasetLayout(data_directory, transfer.name).get_snapshot_path(transfer.id));
}

ContentTree create_published_tree(FileSystem& file_system, const DatasetLayout& layout, TransferId transfer_id,
                                  const Path& root, Manifest manifest) {
  const Path log_directory = layout.get_log_directory(transfer_id);
  const bool is_installed = root != DatasetLayout::get_staging_directory(log_directory);
  const auto stored = is_installed ? load_snapshot(file_system, layout.get_snapshot_path(transfer_id)) : std::nullopt;
  if (stored && stored->manifest.entries.size() == manifest.entries.size()) {
    copy_access(stored->manifest, manifest);
  } else {
    resolve_published_access(file_system, DatasetLayout::get_frame_file_path(log_directory), manifest);
  }
  return {file_system, root, std::make_shared<Manifest>(std::move(manifest)),
          std::make_shared<LinkJournal>(file_system, layout.get_link_journal_path())};
}

}  // namespace treecast
