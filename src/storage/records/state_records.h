#pragma once

#include <map>
#include <set>

#include "protocol/state/state_store.h"
#include "storage/common/job_scope.h"
#include "storage/records/transfer_records.h"

namespace treecast {

/// A receiver's desired-state records on disk. See StateStore for the functions.
class StateRecords {
 public:
  StateRecords(FileSystem& file_system, Path data_directory, const Executors& executors, TransferRecords transfers);

  /// A record that is damaged, or that an earlier release did not write, is rebuilt from the stored bindings.
  std::vector<DesiredState> load_all();
  Namesakes load_namesakes() const;
  /// `save_rosters` runs on the sync executor, before the record is written.
  void save_state(DesiredState state, VersionGoal goal, std::function<void(StoredVersions)> callback,
                  std::function<void()> save_rosters);
  void load_label(const std::string& dataset, const std::string& label, std::function<void(LocalLabel)> callback);

 private:
  struct Update;

  void apply_goal(const std::shared_ptr<Update>& update);
  void empty_trash(const std::shared_ptr<Update>& update);
  void write_record(const std::shared_ptr<Update>& update);

  FileSystem& file_system_;
  const Path data_directory_;
  const Executors executors_;
  const TransferRecords transfers_;
  /// By slot name, the reads that remain before a file that load_all() could not read is replaced.
  std::map<std::string, int> remaining_read_counts_;
  /// The slots whose replaced file has become readable, and was returned as StoredVersions::recovered_state.
  std::set<std::string> recovered_slot_names_;
  JobScope jobs_{[](const std::exception_ptr&) {}};
};

}  // namespace treecast
