#include "storage/dataset/version_publisher.h"

#include "storage/dataset/frame_file.h"
#include "storage/dataset/version_cleaner.h"
#include "storage/dataset/version_locks.h"
#include "storage/fs/file_operations.h"
#include "storage/log/trailer.h"

namespace treecast {

bool was_log_installed(FileSystem& file_system, const Path& log_directory) {
  return file_system.get_status(DatasetLayout::get_frame_file_path(log_directory)) &&
         !file_system.get_status(DatasetLayout::get_staging_directory(log_directory));
}

VersionPublisher::VersionPublisher(FileSystem& file_system, const Path& data_directory,
                                   const TransferIdentity& transfer, bool is_standby)
    : file_system_(file_system),
      data_directory_(data_directory),
      catalog_(file_system, data_directory),
      layout_(data_directory, transfer.name),
      transfer_(transfer),
      log_directory_(layout_.get_log_directory(transfer.id)),
      is_standby_(is_standby) {}

bool VersionPublisher::is_installed() const {
  if (!file_system_.get_status(get_version_directory()) || is_rebuild_requested()) return false;
  const std::optional<VersionRecord> record = load_version_record();
  if (record && record->transfer.id == transfer_.id) return true;
  if (!was_log_installed(file_system_, log_directory_)) return false;
  if (!record) return true;  // The record is damaged.
  if (get_damage_mark_size()) return false;
  Digest checksum{};
  scan_frame_file(*file_system_.open_file(DatasetLayout::get_frame_file_path(log_directory_), OpenMode::kRead),
                  [&](const FrameHeader& header, ByteView) { checksum = extend_checksum(checksum, header); });
  return checksum == record->checksum;
}

void VersionPublisher::request_rebuild() const {
  replace_file(file_system_, layout_.get_rebuild_mark_path(transfer_.id), encode_directory_inode());
}

bool VersionPublisher::is_rebuild_requested() const {
  return has_file_contents(file_system_, layout_.get_rebuild_mark_path(transfer_.id), encode_directory_inode());
}

Bytes VersionPublisher::encode_directory_inode() const {
  const std::string text =
      std::to_string(file_system_.get_status(get_version_directory()).value_or(FileStatus()).inode);
  return {text.begin(), text.end()};
}

bool VersionPublisher::is_current() const {
  if (!catalog_.is_current(transfer_.name, transfer_.version)) return false;
  const std::optional<VersionRecord> record = load_version_record();
  return record ? record->transfer.id == transfer_.id : is_installed();
}

uint64_t VersionPublisher::mark_damaged() const {
  if (const std::optional<uint64_t> size = get_damage_mark_size()) return *size;
  catalog_.mark_damaged(transfer_.name, transfer_.version);
  return 1;
}

std::optional<uint64_t> VersionPublisher::get_damage_mark_size() const {
  const std::optional<FileStatus> status = file_system_.get_status(layout_.get_damage_mark_path(transfer_.version));
  return status ? std::optional(status->size) : std::nullopt;
}

void VersionPublisher::prepare_installation(const VersionRecord& record) const {
  undo_interrupted_publications();
  // While an earlier copy occupies the version directory, the record must keep naming that copy's transfer.
  if (file_system_.get_status(get_version_directory())) return;
  create_version_link(layout_.get_next_link());
  save_version_record(record);
}

void VersionPublisher::install_directory() const {
  if (file_system_.get_status(get_version_directory())) {
    record_replaced_copy(file_system_, layout_, transfer_.version, transfer_.id);
    try {
      add_permissions(file_system_, get_version_directory(), 0200);  // Moving a directory changes its ".." entry.
      file_system_.exchange(get_staging_directory(), get_version_directory());
    } catch (const IoError& error) {
      if (!is_permission_error(error.error_number) ||
          !has_other_owner_than_parent(file_system_, get_version_directory()))
        throw;
      // A staging directory exists after each step, as after a single exchange. A repetition reuses `sibling`.
      const Path sibling =
          layout_.get_foreign_directory(file_system_.get_status(get_version_directory()).value().inode);
      // The receiver cannot test the locks of a directory that it cannot read.
      if ((file_system_.get_status(get_version_directory()).value().mode & 04) != 0)
        record_foreign_copy(file_system_, layout_, transfer_.version, sibling);
      file_system_.create_directory(sibling);
      file_system_.exchange(get_staging_directory(), sibling);
      file_system_.exchange(sibling, get_version_directory());
    }
  } else {
    file_system_.rename(get_staging_directory(), get_version_directory());
  }
}

void VersionPublisher::activate_version(const VersionRecord& record, std::optional<uint64_t> repaired_mark_size) const {
  file_system_.sync_directory(layout_.get_versions_directory());
  undo_interrupted_publications();
  if (!is_standby_) VersionCleaner(file_system_, data_directory_, transfer_).retire_current_directory();
  const std::optional<PublishedVersion> version = catalog_.find_version(transfer_.name, transfer_.version);
  // After an exchange with a withdrawn copy, the record alone would open the gate before `current` exists.
  if (!version && !catalog_.is_current(transfer_.name, transfer_.version)) create_version_link(layout_.get_next_link());
  if (!version || version->record.transfer.id != transfer_.id ||
      (!is_standby_ && version->record.sequence_number < find_next_sequence_number())) {
    save_version_record(record);
  } else if (!is_standby_ && !version->is_current && !version->is_hook_pending) {
    // After the withdrawal of a later version, this one has the highest sequence number already.
    file_system_.open_file(layout_.get_hook_mark_path(transfer_.version), OpenMode::kWrite);
    file_system_.sync_directory(layout_.get_label_directory(transfer_.version));
  }
  if (repaired_mark_size && repaired_mark_size == get_damage_mark_size()) {
    file_system_.remove(layout_.get_damage_mark_path(transfer_.version));
  }
  if (const Path path = layout_.get_rebuild_mark_path(transfer_.id); file_system_.get_status(path))
    file_system_.remove(path);
  if (version && version->has_conflict) file_system_.remove(layout_.get_conflict_mark_path(transfer_.version));
  const bool is_next = catalog_.is_next(transfer_.name, transfer_.version);
  if (is_standby_) {
    if (is_next) file_system_.remove(layout_.get_next_link());
  } else if (is_next) {
    file_system_.rename(layout_.get_next_link(), layout_.get_current_link());
  } else if (!version || !version->is_current) {
    // The gate of a kept version stays open during a rollback.
    const Path temporary_link = layout_.get_root() / ".current.tmp";
    create_version_link(temporary_link);
    file_system_.rename(temporary_link, layout_.get_current_link());
  }
  // Unconditional, because a process that was killed may have made these changes without syncing them.
  file_system_.sync_paths(std::array{layout_.get_label_directory(transfer_.version), layout_.get_root()});
}

std::optional<VersionRecord> VersionPublisher::load_version_record() const {
  return load_record_if_readable<VersionRecord>(file_system_, layout_.get_record_path(transfer_.version));
}

void VersionPublisher::save_version_record(VersionRecord record) const {
  record.sequence_number = is_standby_ ? 0 : find_next_sequence_number();
  const Path label_directory = layout_.get_label_directory(transfer_.version);
  file_system_.create_directory(label_directory);
  if (!is_standby_) file_system_.open_file(layout_.get_hook_mark_path(transfer_.version), OpenMode::kWrite);
  file_system_.sync_paths(std::array{label_directory, layout_.get_labels_directory(), layout_.get_root()});
  save_record(file_system_, layout_.get_record_path(transfer_.version), record);
}

uint64_t VersionPublisher::find_next_sequence_number() const {
  uint64_t highest_number = 0;
  for (const PublishedVersion& version : catalog_.list_versions(transfer_.name)) {
    if (version.record.transfer.version != transfer_.version) highest_number = version.record.sequence_number;
  }
  return highest_number + 1;
}

void VersionPublisher::undo_interrupted_publications() const {
  bool is_after_current = false;
  for (const PublishedVersion& version : catalog_.list_versions(transfer_.name)) {
    const std::string& label = version.record.transfer.version;
    is_after_current |= version.is_current;
    if (label == transfer_.version || version.is_current) continue;
    const bool is_next = catalog_.is_next(transfer_.name, label);
    if ((is_next || is_after_current) && version.is_hook_pending) catalog_.clear_pending_hook(transfer_.name, label);
    if (!is_next) continue;
    file_system_.remove(layout_.get_record_path(label));
    file_system_.sync_directory(layout_.get_label_directory(label));
  }
}

void VersionPublisher::create_version_link(const Path& link) const {
  file_system_.remove(link);
  file_system_.create_symlink(DatasetLayout::get_link_target(transfer_.version), link);
}

}  // namespace treecast
