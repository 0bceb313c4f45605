#pragma once

#include "protocol/state/state_store.h"
#include "storage/dataset/label_register.h"

namespace treecast {

/// Makes one dataset's gates, `current` link and stored versions agree with a VersionGoal. Functions block, throw
/// Error, can be repeated, and must be ordered with publications.
class GoalApplier {
 public:
  GoalApplier(FileSystem& file_system, const Path& data_directory, const std::string& name, VersionGoal goal);

  const VersionGoal& get_goal() const { return goal_; }
  /// Closes the gates of revoked, contradicted and retired versions, which needs no free space, and moves the retired
  /// ones to the trash. Returns true if a job holds one of those.
  bool withdraw_versions() const;
  /// Closes the gates of other labels with revoked contents. Returns false if a version's record could not be read.
  bool withdraw_revoked_contents() const;
  void switch_current_version() const;
  void store_bindings() const;
  /// Removes the directory of a retired dataset that has nothing left.
  void remove_empty_dataset() const;
  StoredVersions list_stored_versions() const;

 private:
  /// An earlier retirement may arrive after a later entry has replaced the announcement that restored a version.
  void store_generations() const;
  /// See VersionGoal::restores_previous_version.
  void restore_previous_version() const;
  LabelRegister get_register(const std::string& label) const { return {file_system_, data_directory_, name_, label}; }
  uint64_t get_generation(const VersionRecord& record) const;

  FileSystem& file_system_;
  const Path data_directory_;
  const std::string name_;
  const VersionGoal goal_;
  const Catalog catalog_{file_system_, data_directory_};
  const DatasetLayout layout_{data_directory_, name_};
};

}  // namespace treecast
