#include "storage/dataset/tree_snapshot.h"

#include "storage/common/frame_sink.h"
#include "storage/dataset/entry_access.h"
#include "storage/dataset/hard_link_breaker.h"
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

void TreeSnapshot::record_all_entries() {
  tree_.get_file_system().run_concurrently(change_times_ns_.size(), [this](size_t index) {
    const std::optional<FileStatus> status = tree_.get_status(index);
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
  record_entry(entry_index, file.get_status());
  is_finished_[entry_index] = 1;
}

void TreeSnapshot::require_unchanged_tree() const {
  for (size_t index = 0; index < change_times_ns_.size(); ++index) {
    if (is_entry_changed(index)) throw StoredDataChangedError(tree_.get_path(index));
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
  const auto journal = std::make_shared<LinkJournal>(file_system, layout.get_link_journal_path());
  std::vector<StoredSnapshot> stored_snapshots = load_readable_snapshots(file_system, path);
  if (stored_snapshots.empty()) return path;
  for (StoredSnapshot& stored : stored_snapshots) {
    TreeSnapshot snapshot(
        {file_system, version.directory, std::make_shared<Manifest>(std::move(stored.manifest)), journal});
    snapshot.change_times_ns_ = std::move(stored.change_times_ns);
    snapshot.needs_rehash_ = needs_rehash ? needs_rehash : &is_unconfirmed;
    if (auto changed_path = snapshot.find_change(stored.is_partial, stored.has_root_mode)) return changed_path;
  }
  return std::nullopt;
}

std::optional<Path> TreeSnapshot::find_change(bool is_partial, bool has_root_mode) const {
  const std::vector<ManifestEntry>& entries = tree_.get_manifest().entries;
  const std::optional<FileStatus> root_status = tree_.get_file_system().get_status(tree_.get_root());
  if (!root_status ||
      (has_root_mode && !tree_.has_published_access(tree_.get_manifest().get_root_entry(), *root_status))) {
    return tree_.get_root();
  }
  // Children come first, because a directory also changes with them.
  for (size_t index = entries.size(); index-- > 0;) {
    try {
      const bool is_changed = is_entry_changed(index);
      if (entries[index].type == EntryType::kDirectory && (is_changed || change_times_ns_[index] == 0)) {
        const std::string prefix = entries[index].path + "/";
        const bool has_children = index + 1 < entries.size() && entries[index + 1].path.starts_with(prefix);
        if (auto path = has_children || !is_partial ? find_extra_child(prefix) : std::nullopt) return path;
      }
      if (is_changed) return tree_.get_path(index);
    } catch (const IoError& error) {
      // After EACCES, a job of this user cannot open the entry either, and a changed ancestor is found later.
      if (error.error_number != EACCES) return tree_.get_path(index);
    }
  }
  return !entries.empty() || !is_partial ? find_extra_child("") : std::nullopt;
}

std::optional<Path> TreeSnapshot::find_extra_child(const std::string& prefix) const {
  try {
    for (const std::string& name : tree_.get_file_system().list_directory(tree_.get_root() / prefix)) {
      if (!tree_.get_manifest().find_entry(prefix + name)) return tree_.get_root() / (prefix + name);
    }
  } catch (const IoError& error) {
    if (error.error_number != EACCES) return tree_.get_root() / prefix;
  }
  return std::nullopt;
}

bool TreeSnapshot::has_recorded_time(size_t entry_index, const std::optional<FileStatus>& status) const {
  if (!status) return false;
  if (static_cast<uint64_t>(status->change_time_ns) == change_times_ns_[entry_index]) return true;
  if (status->modification_time_ns != tree_.get_manifest().entries[entry_index].modification_time_ns) return false;
  const LinkVerdict verdict = tree_.get_link_journal().compare_status(change_times_ns_[entry_index], *status);
  if (verdict != LinkVerdict::kUnconfirmed || !needs_rehash_) return verdict == LinkVerdict::kUnchanged;
  *needs_rehash_ = true;
  return true;
}

bool TreeSnapshot::is_entry_changed(size_t entry_index) const {
  const std::optional<FileStatus> status = tree_.get_status(entry_index);
  const ManifestEntry& entry = tree_.get_manifest().entries[entry_index];
  if (tree_.compare_entry(entry, status) || !tree_.has_published_access(entry, *status)) return true;
  // Release 0.1.0 recorded only files.
  const bool needs_time = entry.type == EntryType::kFile || change_times_ns_[entry_index] != 0;
  return needs_time && !has_recorded_time(entry_index, status);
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
