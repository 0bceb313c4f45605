#include "storage/dataset/goal_applier.h"

#include "storage/dataset/state_file.h"
#include "storage/dataset/version_cleaner.h"
#include "storage/dataset/version_publisher.h"
#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

bool is_copy_of(const VersionRecord& record, const VersionGoal::Target& target) {
  return record.transfer.id == target.transfer.id ||
         (record.transfer.version == target.transfer.version && record.checksum == target.checksum);
}

}  // namespace

GoalApplier::GoalApplier(FileSystem& file_system, const Path& data_directory, const std::string& name, VersionGoal goal)
    : file_system_(file_system), data_directory_(data_directory), name_(name), goal_(std::move(goal)) {}

bool GoalApplier::withdraw_revoked_contents() const {
  if (std::ranges::none_of(goal_.new_labels, &LabelEntry::is_revocation)) return true;
  bool is_complete = true;
  for (const std::string& label : file_system_.list_directory(layout_.get_versions_directory())) {
    if (!is_valid_label(label)) continue;
    std::optional<VersionRecord> record;
    try {
      record = load_record<VersionRecord>(file_system_, layout_.get_record_path(label));
    } catch (const Error&) {
      is_complete = false;
    }
    const auto is_revoked = [&](const LabelEntry& entry) { return revokes_contents(entry, *record); };
    if (record && std::ranges::any_of(goal_.new_labels, is_revoked)) get_register(label).withdraw_version();
  }
  return is_complete;
}

bool GoalApplier::withdraw_versions() const {
  for (const LabelEntry& entry : goal_.new_labels) get_register(entry.label).withdraw_contradicted_version(entry);
  if (goal_.retirement_generation == 0) return false;
  std::vector<std::string> labels = file_system_.list_directory(layout_.get_versions_directory());
  std::erase_if(labels, [&](const std::string& label) {
    if (!is_valid_label(label)) return true;
    const std::optional<PublishedVersion> version = catalog_.find_version(name_, label);
    // A damaged record does not show whether its version was sent after the retirement.
    if (!version && catalog_.has_record_file(name_, label))
      return !goal_.running_labels.empty() || !goal_.targets.empty();
    return version ? std::max(get_generation(version->record), version->record.resumed_generation) >=
                         goal_.retirement_generation
                   : std::ranges::count(goal_.running_labels, label) > (label == goal_.abandoned_label ? 1 : 0);
  });
  for (const std::string& label : labels) get_register(label).withdraw_version();
  VersionCleaner cleaner(file_system_, data_directory_, {.name = name_});
  bool has_held_version = false;
  for (const std::string& label : labels) {
    cleaner.retire_version(label);
    has_held_version |= file_system_.get_status(layout_.get_version_directory(label)).has_value();
  }
  if (!goal_.running_labels.empty()) return has_held_version;
  cleaner.retire_logs(0);
  return has_held_version || !file_system_.list_directory(layout_.get_logs_directory()).empty();
}

void GoalApplier::restore_previous_version() const {
  if (file_system_.get_status(layout_.get_current_link())) return;
  std::optional<VersionRecord> best;
  for (const PublishedVersion& version : catalog_.list_versions(name_)) {
    const VersionRecord& record = version.record;
    const bool is_eligible = goal_.fleet_labels.empty()
                                 ? record.sequence_number > 0
                                 : std::ranges::count(goal_.fleet_labels, record.transfer.version) > 0;
    if (!is_eligible || !catalog_.find_usable_version(name_, record.transfer.version)) continue;
    const bool is_canary = goal_.fleet_labels.empty() && goal_.generations.contains(record.transfer.id);
    if (!best || !is_canary || goal_.generations.contains(best->transfer.id)) best = record;
  }
  if (best) VersionPublisher(file_system_, data_directory_, best->transfer).activate_version(*best, std::nullopt);
}

void GoalApplier::switch_current_version() const {
  if (goal_.restores_previous_version) return restore_previous_version();
  const std::optional<PublishedVersion> current = catalog_.find_version(name_, std::nullopt);
  bool is_undone = current && goal_.undone_generation > 0 && get_generation(current->record) <= goal_.undone_generation;
  for (const VersionGoal::Target& target : goal_.targets) {
    is_undone = is_undone && !is_copy_of(current->record, target);
    // An unreadable record of the current version is no reason to return to an earlier target.
    const std::string& target_label = target.transfer.version;
    if (!current && catalog_.is_current(name_, target_label) && catalog_.has_record_file(name_, target_label)) return;
    const auto version = catalog_.find_usable_version(name_, target_label);
    if (!version || !is_copy_of(version->record, target)) continue;
    const bool is_restored = version->is_current && version->record.sequence_number == 0;
    if (current && !is_restored && !is_undone && get_generation(current->record) >= target.generation) return;
    // The record of the current version is damaged, and its transfer is going to restore it.
    const auto is_current = [&](const std::string& label) { return catalog_.is_current(name_, label); };
    if (!current && std::ranges::any_of(goal_.running_labels, is_current)) return;
    VersionRecord record = version->record;
    record.generation = std::max(record.generation, target.generation);
    if (record.generation == target.generation) record.allows_revoked = target.allows_revoked;
    return VersionPublisher(file_system_, data_directory_, record.transfer).activate_version(record, std::nullopt);
  }
}

void GoalApplier::store_bindings() const {
  for (const LabelEntry& entry : goal_.new_labels) get_register(entry.label).apply_binding(entry);
  store_generations();
}

void GoalApplier::remove_empty_dataset() const {
  if (goal_.retirement_generation > 0 && goal_.running_labels.empty() &&
      file_system_.list_directory(layout_.get_versions_directory()).empty() &&
      file_system_.list_directory(layout_.get_logs_directory()).empty()) {
    remove_recursively(file_system_, layout_.get_root());
  }
}

StoredVersions GoalApplier::list_stored_versions() const {
  StoredVersions versions;
  for (const PublishedVersion& version : catalog_.list_versions(name_)) {
    versions.transfer_ids.push_back(version.record.transfer.id);
    versions.committed_generations[version.record.transfer.id] =
        std::max(version.record.generation, version.record.resumed_generation);
    for (const VersionGoal::Target& target : goal_.targets) {
      if (target.transfer.id != version.record.transfer.id && is_copy_of(version.record, target) &&
          was_log_installed(file_system_, layout_.get_log_directory(target.transfer.id))) {
        versions.transfer_ids.push_back(target.transfer.id);
      }
    }
    versions.max_generation =
        std::max({versions.max_generation, get_generation(version.record), version.record.resumed_generation});
    versions.is_current_damaged |= version.is_current && version.is_damaged;
    if (!version.is_current) continue;
    versions.current = {version.record.transfer, get_generation(version.record)};
    versions.published_generation = version.record.generation;
  }
  return versions;
}

void GoalApplier::store_generations() const {
  for (PublishedVersion& version : catalog_.list_versions(name_)) {
    VersionRecord& record = version.record;
    uint64_t& stored_generation =
        record.transfer.id == goal_.uncommitted_id ? record.uncommitted_generation : record.resumed_generation;
    if (get_generation(record) <= std::max(record.generation, stored_generation)) continue;
    stored_generation = get_generation(record);
    save_record(file_system_, layout_.get_record_path(record.transfer.version), record);
  }
}

uint64_t GoalApplier::get_generation(const VersionRecord& record) const {
  const auto announced = goal_.generations.find(record.transfer.id);
  uint64_t generation = std::max(record.generation, announced == goal_.generations.end() ? 0 : announced->second);
  if (goal_.lacks_transfer) generation = std::max(generation, record.resumed_generation);
  for (const VersionGoal::Target& target : goal_.targets) {
    if (is_copy_of(record, target)) generation = std::max(generation, target.generation);
  }
  return generation;
}

}  // namespace treecast
