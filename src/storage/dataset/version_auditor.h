#pragma once

#include <map>
#include <set>

#include "storage/common/job_scope.h"
#include "storage/dataset/catalog.h"

namespace treecast {

/// Re-hashes, in the background, the published versions that no replica re-verifies. It marks a version whose content
/// is damaged. Of another, it restores the entries and attributes, renews the TreeSnapshot and removes the damage mark,
/// which reopens the job gate. Used on the event loop only.
class VersionAuditor {
 public:
  /// Each includes the earlier ones.
  enum class Scope : uint8_t {
    kChangedVersions,
    kMarkedVersions,
    kAllVersions,
    kVerifiedVersions,  ///< Also those that a replica has verified already.
    kReportedVersions,  ///< After a user's report. Damage also makes staged trees verify again.
  };
  enum class ReplicaState : uint8_t { kAbsent, kVerifying, kVerified };
  using ReplicaQuery = std::function<ReplicaState(const TransferIdentity& transfer)>;

  /// Calls `handle_damage` after it has marked a version.
  VersionAuditor(FileSystem& file_system, Path data_directory, const Executors& executors,
                 ReplicaQuery get_replica_state, std::function<void()> handle_damage);

  /// Requests that arrive during a pass are merged into one further pass.
  void request_pass(Scope scope);
  /// Re-hashes all versions of a dataset, because they may share damaged storage.
  void request_dataset_audit(const std::string& name);
  /// The same for a report that any user can send. A repeated one waits for the next retry_audits().
  void handle_damage_report(const std::string& name);
  /// Call it periodically. Repeats failed audits and those of marked versions, with exponential backoff.
  void retry_audits();
  /// Makes retry_audits() look for marks that this object has not stored.
  void record_possible_mark() { has_marked_version_ = true; }
  /// Starts the audits that were left to a replica which has since been closed before it finished.
  void resume_deferred_audits();

 private:
  class Audit;

  void start_next_job();
  void start_pass(Scope scope);
  void finish_audit(const Audit& audit);

  FileSystem& file_system_;
  Path data_directory_;
  Executors executors_;
  ReplicaQuery get_replica_state_;
  std::function<void()> handle_damage_;
  std::map<std::string, size_t> report_counts_;  ///< By dataset, since the last retry_audits().
  std::set<std::string> reported_datasets_;      ///< Among suspect_datasets_.
  std::set<std::string> failed_datasets_;
  bool has_failed_pass_ = false;
  bool has_marked_version_ = false;  ///< An audit has found damage since the last retry.
  uint64_t retry_call_count_ = 0;    ///< Of retry_audits(), since damage was last suspected.
  std::optional<Scope> requested_scope_;
  std::set<std::string> suspect_datasets_;      ///< For the next pass.
  std::vector<std::shared_ptr<Audit>> audits_;  ///< The rest of the pass. The last one is in progress.
  std::map<TransferId, std::shared_ptr<Audit>> deferred_audits_;
  bool is_job_pending_ = false;
  JobScope jobs_;
};

}  // namespace treecast
