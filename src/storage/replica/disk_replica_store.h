#pragma once

#include <utility>
#include "protocol/sweep_timer.h"
#include "storage/common/executor_monitor.h"

#include "base/executor.h"
#include "base/time.h"
#include "protocol/state/state_store.h"
#include "storage/common/frame_sink.h"
#include "storage/common/ordered_executor.h"
#include "storage/dataset/version_auditor.h"
#include "storage/dataset/version_sweeper.h"
#include "storage/fs/file_system.h"
#include "storage/records/state_records.h"
#include "storage/replica/roster_cache.h"

namespace treecast {

class DiskReplica;

struct ReplicaStoreOptions {
  Path data_directory;
  uint32_t kept_version_count = 2;                ///< Per dataset, the current version included. At least 1.
  bool uses_hard_links = true;                    ///< See ReceiverOptions.
  uint64_t stream_spool_size = 16'000'000'000;    ///< Per stream.
  std::optional<uint64_t> stream_retention_size;  ///< --stream-retention.
  bool has_public_streams = false;                ///< See ReceiverOptions.
};

/// A receiver's data directory. Used on the event loop only. The caller ensures that one process uses the directory.
/// `file_system` and the executors outlive the store, its replicas and their pending jobs.
class DiskReplicaStore final : public ReplicaStore, public StateStore {
 public:
  /// Creates the data directory if it is missing. Blocks, and throws Error.
  DiskReplicaStore(FileSystem& file_system, const Executors& executors, Verifier verifier, ReplicaStoreOptions options);

  std::vector<StoredTransfer> load_transfers() override;
  std::shared_ptr<const TopologyLoad> load_topology(const Signed<Announcement>& announcement,
                                                    std::optional<Bytes> fetched_roster) override {
    return rosters_.load_topology(announcement.value, std::move(fetched_roster));
  }
  std::unique_ptr<Replica> open_replica(const Signed<Announcement>& announcement) override;
  std::unique_ptr<Replica> open_standby(const Signed<Announcement>& announcement) override;

  std::vector<DesiredState> load_states() override { return states_.load_all(); }
  Namesakes load_namesakes() override { return states_.load_namesakes(); }
  void save_state(DesiredState state, VersionGoal goal, std::function<void(StoredVersions)> callback) override;
  void load_label(const std::string& dataset, const std::string& label,
                  std::function<void(LocalLabel)> callback) override {
    states_.load_label(dataset, label, std::move(callback));
  }
  void load_extent_reply(const ExtentQuery& query, std::function<void(ExtentReply)> callback) override;
  std::shared_ptr<const TopologyLoad> load_roster(const Announcement& announcement,
                                                  std::optional<Bytes> fetched_roster) override {
    return rosters_.load_topology(announcement, std::move(fetched_roster));
  }

  /// Starts to verify and store the bytes written since the last call, starts the syncs that are due, and frees idle
  /// memory. Call it after every poll of the protocol, and no later than the returned deadline. Cheap. Where it finds
  /// damage, a job's completion follows, after which the protocol is polled.
  TimePoint poll(TimePoint now);
  /// These two are true if that was so for any replica at the last poll(). See DiskReplica.
  bool is_latency_sensitive() const { return is_latency_sensitive_; }
  bool has_open_stream() const { return has_open_stream_; }
  /// True once after each save_state(), which may have switched a `current` link.
  bool take_state_change() { return std::exchange(has_state_change_, false); }
  /// Looks, in the background, for marks left by Catalog::mark_damaged(), and re-verifies and repairs the replicas
  /// concerned. Call it periodically, and when damage is reported.
  void check_damage_marks();
  /// Re-hashes the versions of the dataset `name`, in which a user claims to have found damage.
  void handle_damage_report(const std::string& name) { auditor_.handle_damage_report(name); }
  /// Repeats, in the background, the clean-ups and audits that are unfinished. Call it periodically.
  void run_maintenance();
  std::vector<std::string> list_warnings() const { return sweeper_.list_warnings(); }
  /// Compares, in the background, every published version with its TreeSnapshot, and re-verifies those that differ.
  void check_files();
  /// Re-hashes, in the background, the published versions that have no replica. Call it once the replicas are opened.
  void audit_versions() { auditor_.request_pass(VersionAuditor::Scope::kAllVersions); }
  bool is_rehashing() const { return auditor_.is_rehashing(); }

 private:
  std::unique_ptr<Replica> create_replica(const Signed<Announcement>& announcement, std::shared_ptr<FrameSink> sink,
                                          const std::optional<TransferRecords>& records);
  /// If the announced transfer may lack space, deletes the staged files of abandoned transfers in the background.
  void reclaim_space(const Announcement& announcement);
  RunningLabels list_running_labels() const;
  VersionAuditor::ReplicaProgress get_replica_progress(const TransferIdentity& transfer) const;
  std::shared_ptr<FrameSink> create_sink(const Announcement& announcement) const;
  Verifier get_frame_verifier(const Announcement& announcement) const {
    return announcement.log_key
               ? Verifier({*announcement.log_key})
               : verifier_.with_name(announcement.transfer.name).with_retired_keys(announcement.retired_keys);
  }

  FileSystem& file_system_;
  ExecutorMonitor executor_monitor_;
  Executors executors_;
  OrderedExecutor content_executor_{
      executors_.pool};  ///< Shared, so that a replica can wait for its predecessor's jobs.
  Verifier verifier_;
  ReplicaStoreOptions options_;
  TransferRecords records_;
  StateRecords states_{file_system_, options_.data_directory, executors_, records_};
  RosterCache rosters_{file_system_, options_.data_directory, executors_, verifier_};
  std::vector<std::weak_ptr<DiskReplica>> replicas_;
  std::vector<std::weak_ptr<DiskReplica>> active_replicas_;  ///< The others are published, and only a sweep polls them.
  SweepTimer sweep_timer_;
  std::vector<std::weak_ptr<DiskReplica>> unpublished_replicas_;  ///< Of datasets, at the last poll().
  VersionAuditor auditor_;
  VersionSweeper sweeper_{file_system_, options_.data_directory, executors_};
  bool has_state_change_ = false;
  bool is_latency_sensitive_ = false;
  bool has_open_stream_ = false;
  std::set<TransferId> failed_transfer_ids_;                 ///< At the last poll().
  JobScope query_jobs_{[](const std::exception_ptr&) {}};    ///< The querying sender repeats its query.
  JobScope reclaim_jobs_{[](const std::exception_ptr&) {}};  ///< The replicas report a failing disk.
};

}  // namespace treecast
