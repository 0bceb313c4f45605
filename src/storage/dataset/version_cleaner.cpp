#include "storage/dataset/version_cleaner.h"

#include <map>
#include <set>

#include "storage/dataset/state_file.h"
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
  try_action([&] {
    const DesiredState state = load_state();
    std::set<std::string> kept_labels{transfer_.version};
    std::multimap<uint64_t, VersionRecord, std::greater<>> other_versions;
    for (const std::string& label : file_system_.list_directory(layout_.get_versions_directory())) {
      if (!is_valid_label(label) || label == transfer_.version) continue;
      // A version whose record is damaged counts as the oldest.
      const VersionRecord record =
          catalog_.find_version(transfer_.name, label).value_or(PublishedVersion{{{.version = label}}}).record;
      other_versions.emplace(record.sequence_number, record);
    }
    const auto keep_newest_version = [&](const auto& predicate) {
      for (const auto& entry : other_versions) {
        if (predicate(entry.second) && kept_labels.insert(entry.second.transfer.version).second) return;
      }
    };
    if (is_partial) kept_count = std::max(kept_count, 2U);
    if (kept_count > 1) {
      keep_newest_version([&](const VersionRecord& record) {
        return !state.announcements.empty() &&
               state.announcements.back().value.transfer.version == record.transfer.version;
      });
      keep_newest_version([&](const VersionRecord& record) { return may_lack_verdict(state, record); });
    }
    for (const auto& entry : other_versions) {
      const std::string& label = entry.second.transfer.version;
      if (kept_labels.size() < kept_count) kept_labels.insert(label);
      if (!kept_labels.contains(label)) retire_version(label);
    }
  });
}

DesiredState VersionCleaner::load_state() const {
  return load_state_file(file_system_, data_directory_, transfer_.get_slot_name()).value_or(DesiredState());
}

void VersionCleaner::retire_version(const std::string& label) {
  const Path label_directory = layout_.get_label_directory(label);
  if (!file_system_.get_status(label_directory)) return;
  const Path record_path = layout_.get_record_path(label);
  const std::unique_ptr<File> record =
      file_system_.get_status(record_path) ? file_system_.open_file(record_path, OpenMode::kWrite) : nullptr;
  // See Catalog::hold_version() for the order.
  if ((record && !record->try_lock_record(LockMode::kExclusive)) ||
      file_system_.open_file(label_directory, OpenMode::kRead)->has_record_lock()) {
    return;
  }
  retire_unless_held(layout_.get_version_directory(label), layout_.get_version_directory(label));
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
      retire_unless_held(logs[index], DatasetLayout::get_staging_directory(logs[index]));
    }
    // A published log's staging directory is the earlier copy of the same contents that it replaced.
    for (const PublishedVersion& version : catalog_.list_versions(transfer_.name)) {
      const Path replaced = DatasetLayout::get_staging_directory(layout_.get_log_directory(version.record.transfer.id));
      retire_unless_held(replaced, replaced);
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
  for (const PublishedVersion& version : catalog_.list_versions(transfer_.name)) {
    used_logs.insert(layout_.get_log_directory(version.record.transfer.id));
  }
  std::multimap<uint64_t, Path, std::greater<>> logs_by_size;
  for (const std::string& name : file_system_.list_directory(layout_.get_logs_directory())) {
    const Path log = layout_.get_logs_directory() / name;
    const std::optional<FileStatus> status = file_system_.get_status(DatasetLayout::get_frame_file_path(log));
    if (!used_logs.contains(log)) logs_by_size.emplace(status ? status->size : 0, log);
  }
  std::vector<Path> logs;
  for (const auto& entry : logs_by_size) logs.push_back(entry.second);
  return logs;
}

void VersionCleaner::retire_unless_held(const Path& path, const Path& lock_path) {
  const std::optional<FileStatus> status = file_system_.get_status(path);
  if (!status) return;
  const std::unique_ptr<File> directory =
      file_system_.get_status(lock_path) ? file_system_.open_file(lock_path, OpenMode::kRead) : nullptr;
  if (directory && (directory->has_record_lock() || !directory->try_lock(LockMode::kExclusive))) return;
  const Path trash = layout_.get_trash_directory();
  // On a full disk, `path` itself becomes the trash directory.
  const bool has_trash = try_action([&] { file_system_.create_directory(trash); });
  add_permissions(file_system_, path, 0200);  // Moving a directory changes its ".." entry.
  file_system_.rename(path, has_trash ? trash / std::to_string(status->inode) : trash);
}

}  // namespace treecast
