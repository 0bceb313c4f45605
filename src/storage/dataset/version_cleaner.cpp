#include "storage/dataset/version_cleaner.h"

#include <map>
#include <set>

#include "storage/dataset/state_file.h"
#include "storage/dataset/version_locks.h"
#include "storage/dataset/version_publisher.h"
#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

constexpr size_t kMaxBaseVersionCount = 4;

/// Returns false if `action` threw Error.
bool try_action(const auto& action) {
  try {
    action();
    return true;
  } catch (const Error&) {
    return false;
  }
}

/// True if `version` may have become the fleet's through a verdict that `state` lacks.
bool may_lack_verdict(const DesiredState& state, const VersionRecord& version) {
  return version.get_latest_generation() > 0 && std::ranges::none_of(state.announcements, [&](const auto& entry) {
           return entry.value.generation >= version.get_latest_generation() &&
                  (entry.value.scope != TransferScope::kPartial ||
                   entry.value.transfer.version == version.transfer.version);
         });
}

}  // namespace

VersionCleaner::VersionCleaner(FileSystem& file_system, const Path& data_directory, const TransferIdentity& transfer)
    : file_system_(file_system),
      data_directory_(data_directory),
      catalog_(file_system, data_directory),
      layout_(data_directory, transfer.name),
      transfer_(transfer) {}

void VersionCleaner::retire_versions(uint32_t kept_count, bool is_partial) {
  if (is_partial) kept_count = std::max(kept_count, 2U);
  try_action([&] {
    for (const std::string& label : list_surplus_labels(transfer_.version, kept_count)) {
      try_action([&] { retire_version(label); });
    }
  });
}

void VersionCleaner::retire_surplus_versions(uint32_t kept_count, const std::set<std::string>& running_labels) {
  try_action([&] {
    const std::vector<std::string> labels = file_system_.list_directory(layout_.get_versions_directory());
    if (labels.size() <= kept_count) return;
    // Releases before 0.4.0 did not store which version a hook that outlives them uses.
    if (!file_system_.get_status(layout_.get_hook_version_path()) && is_hook_locked(file_system_, layout_)) return;
    std::optional<std::string> current_label;
    for (const std::string& label : labels) {
      if (catalog_.is_current(transfer_.name, label)) current_label = label;
      // An interrupted publication has not displaced a version yet.
      if (catalog_.is_next(transfer_.name, label) && running_labels.contains(label)) return;
    }
    for (const std::string& label : list_surplus_labels(current_label, kept_count)) {
      if (!running_labels.contains(label)) try_action([&] { retire_version_and_log(label); });
    }
  });
}

std::vector<VersionRecord> VersionCleaner::list_stored_versions() const {
  const std::vector<PublishedVersion> published = catalog_.list_versions(transfer_.name);
  const auto get_record_time_ns = [&](const std::string& label) {
    const std::optional<FileStatus> status = file_system_.get_status(layout_.get_record_path(label));
    return status ? std::optional(status->modification_time_ns) : std::nullopt;
  };
  std::vector<VersionRecord> records;
  for (const std::string& label : file_system_.list_directory(layout_.get_versions_directory())) {
    const auto has_label = [&](const PublishedVersion& version) { return version.record.transfer.version == label; };
    if (!is_valid_label(label) || std::ranges::any_of(published, has_label)) continue;
    // A withdrawn version counts as the oldest. A damaged record ranks above those that were written before it.
    VersionRecord& record = records.emplace_back(VersionRecord{{.version = label}});
    for (const PublishedVersion& other : published) {
      if (get_record_time_ns(other.record.transfer.version) <= get_record_time_ns(label)) {
        record.sequence_number = other.record.sequence_number;
      }
    }
  }
  for (const PublishedVersion& version : published) records.push_back(version.record);
  std::ranges::stable_sort(records, std::greater(), [&](const VersionRecord& record) {
    return std::pair(record.sequence_number, record.sequence_number == 0 && record.log_size > 0);
  });
  return records;
}

std::vector<std::string> VersionCleaner::list_surplus_labels(const std::optional<std::string>& current_label,
                                                             uint32_t kept_count) const {
  const std::vector<VersionRecord> records = list_stored_versions();
  std::set<std::string> kept_labels;
  if (current_label) kept_labels.insert(*current_label);
  const auto keep_newest_version = [&](const auto& predicate) {
    for (const VersionRecord& record : records) {
      if (predicate(record) && kept_labels.insert(record.transfer.version).second) return;
    }
  };
  const DesiredState state = load_state();
  std::vector<std::string> fleet_labels = state.fleet_labels;
  if (fleet_labels.empty() && !state.announcements.empty())
    fleet_labels = {state.announcements.back().value.transfer.version};
  // If the record has only canaries of a release before 0.3.0, the fleet's version is one that no entry names.
  if (state.fleet_labels.empty() && !state.announcements.empty() &&
      state.announcements.back().value.scope == TransferScope::kUnspecified) {
    keep_newest_version([&](const VersionRecord& record) {
      return record.sequence_number > 0 && record.generation == 0 &&
             std::ranges::none_of(state.announcements, [&](const auto& entry) {
               return entry.value.transfer.version == record.transfer.version;
             });
    });
  }
  for (const std::string& label : fleet_labels)
    keep_newest_version([&](const VersionRecord& record) { return record.transfer.version == label; });
  keep_newest_version([&](const VersionRecord& record) { return may_lack_verdict(state, record); });
  std::vector<std::string> surplus_labels;
  for (const VersionRecord& record : records) {
    if (kept_labels.size() < kept_count) kept_labels.insert(record.transfer.version);
    if (!kept_labels.contains(record.transfer.version)) surplus_labels.push_back(record.transfer.version);
  }
  return surplus_labels;
}

DesiredState VersionCleaner::load_state() const {
  return load_intact_state_file(file_system_, data_directory_, transfer_.get_slot_name());
}

void VersionCleaner::retire_version(const std::string& label) {
  // The exclusive lock below would close the gate of a held version for a moment.
  if (is_version_held(file_system_, layout_, label)) return;
  const Path record_path = layout_.get_record_path(label);
  const std::unique_ptr<File> record =
      file_system_.get_status(record_path) ? file_system_.open_file(record_path, OpenMode::kWrite) : nullptr;
  // See Catalog::try_hold_version() for the order.
  if ((record && !record->try_lock_record(LockMode::kExclusive)) || is_version_held(file_system_, layout_, label))
    return;
  retire_unless_held(layout_.get_version_directory(label), layout_.get_version_directory(label));
}

void VersionCleaner::retire_version_and_log(const std::string& label) {
  const std::optional<PublishedVersion> version = catalog_.find_version(transfer_.name, label);
  retire_version(label);
  if (!version || file_system_.get_status(layout_.get_version_directory(label))) return;
  file_system_.sync_directory(layout_.get_versions_directory());  // See retire_logs().
  const Path log = layout_.get_log_directory(version->record.transfer.id);
  retire_unless_held(log, DatasetLayout::get_staging_directory(log));
}

void VersionCleaner::retire_current_directory() {
  const Path path = layout_.get_current_link();
  if (file_system_.get_status(path).value_or(FileStatus()).type == FileType::kDirectory) retire_unless_held(path, path);
}

bool VersionCleaner::retire_staging_directory() {
  const Path staging = DatasetLayout::get_staging_directory(layout_.get_log_directory(transfer_.id));
  return retire_unless_held(staging, staging);
}

void VersionCleaner::retire_logs(size_t kept_count, bool is_partial) {
  try_action([&] {
    std::vector<Path> logs = list_abandoned_logs();
    const DesiredState state = logs.empty() ? DesiredState() : load_state();
    for (const Signed<Announcement>& entry : state.announcements) {
      const TransferIdentity& transfer = entry.value.transfer;
      const Path log = layout_.get_log_directory(transfer.id);
      const bool is_served =
          was_log_installed(file_system_, log) && catalog_.find_version(transfer.name, transfer.version);
      if (is_served || (is_partial && entry.value.is_fleet_wide())) std::erase(logs, log);
    }
    // Otherwise a power loss could bring a retired version back without its log.
    if (logs.size() > kept_count) file_system_.sync_directory(layout_.get_versions_directory());
    for (size_t index = kept_count; index < logs.size(); ++index) {
      try_action([&] { retire_unless_held(logs[index], DatasetLayout::get_staging_directory(logs[index])); });
    }
    // A published log's staging directory is the earlier copy of the same contents that it replaced.
    for (const PublishedVersion& version : catalog_.list_versions(transfer_.name)) {
      if (file_system_.get_status(layout_.get_rebuild_mark_path(version.record.transfer.id))) continue;
      const Path replaced = DatasetLayout::get_staging_directory(layout_.get_log_directory(version.record.transfer.id));
      try_action([&] { retire_unless_held(replaced, replaced); });
    }
  });
}

std::vector<BaseVersion> VersionCleaner::list_bases() const {
  std::vector<BaseVersion> bases;
  const std::vector<PublishedVersion> versions = catalog_.list_versions(transfer_.name);
  for (auto version = versions.rbegin(); version != versions.rend() && bases.size() < kMaxBaseVersionCount; ++version) {
    const TransferId id = version->record.transfer.id;
    if (id == transfer_.id || version->record.content_size == 0) continue;
    bases.push_back({layout_.get_log_directory(id), version->directory});
  }
  for (const Path& log : list_abandoned_logs()) {
    const Path staging = DatasetLayout::get_staging_directory(log);
    if (!file_system_.list_directory(staging).empty()) bases.push_back({log, staging});
  }
  return bases;
}

std::vector<Path> VersionCleaner::list_abandoned_logs() const {
  std::set<Path> used_logs{layout_.get_log_directory(transfer_.id)};
  bool has_damaged_record = false;
  for (const std::string& label : file_system_.list_directory(layout_.get_versions_directory())) {
    if (!is_valid_label(label)) continue;
    const std::optional<PublishedVersion> version = catalog_.find_version(transfer_.name, label);
    if (version) used_logs.insert(layout_.get_log_directory(version->record.transfer.id));
    if (version || !catalog_.has_record_file(transfer_.name, label)) continue;
    has_damaged_record = true;
    // Such a log may be installed although it has a staging directory, which is the replaced copy.
    for (const Path& log : list_replacing_logs(file_system_, layout_, label)) used_logs.insert(log);
  }
  std::multimap<uint64_t, Path, std::greater<>> logs_by_size;
  for (const std::string& name : file_system_.list_directory(layout_.get_logs_directory())) {
    const Path log = layout_.get_logs_directory() / name;
    // A damaged record may name any installed log.
    if (has_damaged_record && was_log_installed(file_system_, log)) continue;
    const std::optional<FileStatus> status = file_system_.get_status(DatasetLayout::get_frame_file_path(log));
    if (!used_logs.contains(log))
      logs_by_size.emplace(status && !was_log_installed(file_system_, log) ? status->size : 0, log);
  }
  std::vector<Path> logs;
  for (const auto& entry : logs_by_size) logs.push_back(entry.second);
  return logs;
}

bool VersionCleaner::retire_unless_held(const Path& path, const Path& lock_path) {
  const std::optional<FileStatus> status = file_system_.get_status(path);
  if (!status) return false;
  const std::unique_ptr<File> directory =
      file_system_.get_status(lock_path) ? file_system_.open_file(lock_path, OpenMode::kRead) : nullptr;
  if (directory && !try_lock_unheld_directory(*directory)) return false;
  const Path trash = layout_.get_trash_directory();
  // On a full disk, `path` itself becomes the trash directory.
  const bool has_trash = try_action([&] { file_system_.create_directory(trash); });
  try {
    add_permissions(file_system_, path, 0200);  // Moving a directory changes its ".." entry.
    file_system_.rename(path, has_trash ? trash / std::to_string(status->inode) : trash);
  } catch (const IoError& error) {
    if (!is_permission_error(error.error_number) || path.parent_path() != layout_.get_versions_directory() ||
        !has_other_owner_than_parent(file_system_, path)) {
      throw;
    }
    file_system_.rename(path, layout_.get_foreign_directory(status->inode));
  }
  return true;
}

}  // namespace treecast
