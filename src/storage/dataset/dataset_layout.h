#pragma once

#include <fmt/core.h>

#include "storage/fs/file_system.h"
#include "treecast/error.h"
#include "wire/announcement.h"

namespace treecast {

/// The paths of one dataset in a data directory; see docs/disk-format.md. Throws UsageError for an invalid name or
/// label, so no path leaves the directory.
class DatasetLayout {
 public:
  DatasetLayout(const Path& data_directory, const std::string& name)
      : root_(get_datasets_directory(data_directory) / validate_label("dataset name", name)) {}

  static Path get_datasets_directory(const Path& data_directory) { return data_directory / "datasets"; }
  const Path& get_root() const { return root_; }
  Path get_current_link() const { return root_ / "current"; }
  /// Names a new version from before its installation until this link is renamed to `current`.
  Path get_next_link() const { return root_ / ".next"; }
  Path get_link_journal_path() const { return root_ / "links"; }
  /// Its size counts the reports of damage in any version.
  Path get_damage_counter_path() const { return root_ / "damage-count"; }
  Path get_hook_lock_path() const { return root_ / "hook.lock"; }
  /// Holds the label of the latest hook.
  Path get_hook_version_path() const { return root_ / "hook.version"; }
  Path get_trash_directory() const { return root_ / "trash"; }

  Path get_versions_directory() const { return root_ / "versions"; }
  /// The target of the `current` link.
  static std::string get_link_target(const std::string& label) {
    return "versions/" + validate_label("version", label);
  }
  Path get_version_directory(const std::string& label) const { return root_ / get_link_target(label); }
  /// Another user's version directory can be moved only within its parent. This name is no valid label.
  Path get_foreign_directory(uint64_t inode) const {
    return get_versions_directory() / fmt::format(".foreign-{}", inode);
  }

  Path get_labels_directory() const { return root_ / "labels"; }
  Path get_label_directory(const std::string& label) const {
    return get_labels_directory() / validate_label("version", label);
  }
  Path get_record_path(const std::string& label) const { return get_label_directory(label) / "record"; }
  Path get_damage_mark_path(const std::string& label) const { return get_label_directory(label) / "damaged"; }
  Path get_conflict_mark_path(const std::string& label) const { return get_label_directory(label) / "conflict"; }
  Path get_cancellation_mark_path(const std::string& label) const { return get_label_directory(label) / "cancelled"; }
  Path get_hook_mark_path(const std::string& label) const { return get_label_directory(label) / "hook-pending"; }

  Path get_logs_directory() const { return root_ / "logs"; }
  Path get_log_directory(TransferId id) const { return get_logs_directory() / fmt::format("{:016x}", id); }
  Path get_snapshot_path(TransferId id) const { return get_snapshot_path(get_log_directory(id)); }
  Path get_boot_id_path(TransferId id) const { return get_log_directory(id) / "boot-id"; }
  /// Holds the inode number of a version directory that cannot be repaired in place.
  Path get_rebuild_mark_path(TransferId id) const { return get_log_directory(id) / "rebuild"; }
  static Path get_snapshot_path(const Path& log_directory) { return log_directory / "snapshot"; }
  static Path get_frame_file_path(const Path& log_directory) { return log_directory / "frames"; }
  static Path get_staging_directory(const Path& log_directory) { return log_directory / "staging"; }

 private:
  static const std::string& validate_label(std::string_view parameter, const std::string& label) {
    check_label(parameter, label);
    return label;
  }

  Path root_;
};

}  // namespace treecast
