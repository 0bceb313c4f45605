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
  struct ReplicaProgress {
    ReplicaState state = ReplicaState::kAbsent;
    Offset verified_end = 0;
  };
  using ReplicaQuery = std::function<ReplicaProgress(const TransferIdentity& transfer)>;

  /// Calls `handle_damage` after it has marked a version.
  VersionAuditor(FileSystem& file_system, Path data_directory, const Executors& executors,
                 ReplicaQuery get_replica_progress, std::function<void()> handle_damage);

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
  /// Starts the audits that were left to a replica which has since finished or been closed, and those behind them.
  void resume_deferred_audits();
  /// True while versions are being re-hashed whether or not they have changed, as after a restart.
  bool is_rehashing() const;

 private:
  class Audit;

  /// Returns false if `audit` is dropped, or left to a replica.
  bool select_audit(Audit& audit);
  void start_next_job();
  void start_audit_step(const std::shared_ptr<Audit>& audit);
  void finish_job(const std::exception_ptr& error);
  /// True while a replica that makes progress verifies a version of a pass.
  bool is_awaiting_replica() const { return !deferred_audits_.empty() && !are_replicas_stalled_; }
  void start_pass(Scope scope);
  void finish_audit(const Audit& audit);

  FileSystem& file_system_;
  Path data_directory_;
  Executors executors_;
  ReplicaQuery get_replica_progress_;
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
  std::optional<Scope> listed_scope_;           ///< Of the pass whose versions are being listed.
  std::map<TransferId, std::shared_ptr<Audit>> deferred_audits_;
  /// Of versions that are not current. They leave the disk to the current ones, and then omit what those share.
  std::vector<std::shared_ptr<Audit>> postponed_audits_;
  std::optional<Offset> verified_size_;  ///< Of the replicas of deferred_audits_, at the last retry_audits().
  bool are_replicas_stalled_ = false;
  size_t pending_job_count_ = 0;
  bool has_job_error_ = false;  ///< Among the jobs that were submitted together.
  JobScope jobs_;
};

}  // namespace treecast
