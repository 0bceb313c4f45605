#pragma once

#include <map>
#include <set>

#include "storage/common/job_scope.h"
#include "storage/dataset/catalog.h"

namespace treecast {

/// Re-hashes, in the background, the published versions that no replica re-verifies. It marks a version whose content
/// is damaged. Of another, it restores the entries and attributes and renews the TreeSnapshot, which reopens the job
/// gate. Used on the event loop only.
class VersionAuditor {
 public:
  enum class Scope : uint8_t { kChangedVersions, kAllVersions };
  enum class ReplicaState : uint8_t { kAbsent, kVerifying, kVerified };
  using ReplicaQuery = std::function<ReplicaState(const TransferIdentity& transfer)>;

  VersionAuditor(FileSystem& file_system, Path data_directory, const Executors& executors,
                 ReplicaQuery get_replica_state);

  /// Requests that arrive during a pass are merged into one further pass.
  void request_pass(Scope scope);
  /// Re-hashes all versions of a dataset, because they may share damaged storage.
  void request_dataset_audit(const std::string& name);
  /// Starts the audits that were left to a replica which has since been closed before it finished.
  void resume_deferred_audits();

 private:
  class Audit;

  void start_next_job();
  void start_pass(Scope scope);

  FileSystem& file_system_;
  Path data_directory_;
  Executors executors_;
  ReplicaQuery get_replica_state_;
  std::optional<Scope> requested_scope_;
  std::set<std::string> suspect_datasets_;      ///< For the next pass.
  std::vector<std::shared_ptr<Audit>> audits_;  ///< The rest of the pass. The last one is in progress.
  std::map<TransferId, std::shared_ptr<Audit>> deferred_audits_;
  bool is_job_pending_ = false;
  JobScope jobs_;
};

}  // namespace treecast
