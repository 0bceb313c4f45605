#include "storage/replica/disk_replica_store.h"

#include "base/check.h"
#include "storage/dataset/dataset_sink.h"
#include "storage/dataset/disk_space.h"
#include "storage/replica/disk_replica.h"
#include "storage/stream/spool_summary.h"
#include "storage/stream/stream_sink.h"

namespace treecast {
namespace {

Executors select_executors(const Executors& all, TransferKind kind) {
  if (kind == TransferKind::kDataset) return all;
  return {.hash = all.hash,
          .write = all.stream,
          .sync = all.sync,
          .read = all.read,
          .background = all.background,
          .stream = all.stream,
          .pool = all.pool};
}

}  // namespace

DiskReplicaStore::DiskReplicaStore(FileSystem& file_system, const Executors& executors, Verifier verifier,
                                   ReplicaStoreOptions options)
    : file_system_(file_system),
      executors_(executor_monitor_.wrap_executors(executors)),
      verifier_(std::move(verifier)),
      options_(std::move(options)),
      records_(file_system, options_.data_directory),
      auditor_(file_system, options_.data_directory, executors,
               std::bind_front(&DiskReplicaStore::get_replica_progress, this), [this] { check_damage_marks(); }) {}

std::vector<StoredTransfer> DiskReplicaStore::load_transfers() {
  std::vector<StoredTransfer> transfers = records_.load_all();
  // Re-verifying a transfer whose key was retired would mistake its signatures for damage.
  std::erase_if(transfers, [&](const StoredTransfer& transfer) {
    const TransferIdentity& identity = transfer.announcement.value.transfer;
    return !transfer.announcement.verify(verifier_.with_name(identity.name)) || identity.is_retirement();
  });
  return transfers;
}

void DiskReplicaStore::save_state(DesiredState state, VersionGoal goal, std::function<void(StoredVersions)> callback) {
  const auto finish = [this, name = state.name, callback = std::move(callback)](StoredVersions versions) {
    for (const std::weak_ptr<DiskReplica>& entry : replicas_) {
      if (const auto replica = entry.lock()) replica->load_label(name);
    }
    has_state_change_ = true;
    // The fleet's previous version was kept beyond the limit until the verdict.
    if (versions.transfer_ids.size() > options_.kept_version_count)
      sweeper_.start_sweep(options_.kept_version_count, list_running_labels());
    callback(std::move(versions));
  };
  std::function<void()> save_rosters = rosters_.create_save_job(state);
  states_.save_state(std::move(state), std::move(goal), finish, std::move(save_rosters));
}

void DiskReplicaStore::load_extent_reply(const ExtentQuery& query, std::function<void(ExtentReply)> callback) {
  const auto load_reply = [&file_system = file_system_, directory = options_.data_directory, records = records_,
                           query] { return treecast::load_extent_reply(file_system, directory, records, query); };
  query_jobs_.submit(executors_.read, load_reply, std::move(callback));
}

std::unique_ptr<Replica> DiskReplicaStore::open_replica(const Signed<Announcement>& announcement) {
  reclaim_space(announcement.value);
  return create_replica(announcement, create_sink(announcement.value), records_);
}

std::unique_ptr<Replica> DiskReplicaStore::open_standby(const Signed<Announcement>& announcement) {
  auto sink =
      std::make_shared<DatasetSink>(file_system_, options_.data_directory, announcement.value.transfer,
                                    get_frame_verifier(announcement.value), std::nullopt, options_.uses_hard_links);
  return create_replica(announcement, std::move(sink), std::nullopt);
}

std::unique_ptr<Replica> DiskReplicaStore::create_replica(const Signed<Announcement>& announcement,
                                                          std::shared_ptr<FrameSink> sink,
                                                          const std::optional<TransferRecords>& records) {
  const TransferIdentity& transfer = announcement.value.transfer;
  PipelineContext context{transfer,
                          get_frame_verifier(announcement.value),
                          select_executors(executors_, transfer.kind),
                          transfer.kind == TransferKind::kDataset ? content_executor_ : executors_.hash,
                          std::move(sink),
                          [this, name = transfer.name] { auditor_.request_dataset_audit(name); }};
  auto replica =
      std::make_unique<DiskReplica>(std::move(context), announcement, records, verifier_.with_name(transfer.name));
  std::erase_if(replicas_, [](const std::weak_ptr<DiskReplica>& other) { return other.expired(); });
  replicas_.push_back(replica->get_weak_pointer());
  active_replicas_.push_back(replicas_.back());
  return replica;
}

TimePoint DiskReplicaStore::poll(TimePoint now) {
  // A replica marks its version during a repair, and may be closed or stopped before it has finished.
  const auto has_given_up = [](const auto& entry) { return entry.expired() || entry.lock()->is_stalled(); };
  if (std::ranges::any_of(unpublished_replicas_, has_given_up)) auditor_.record_possible_mark();
  unpublished_replicas_.clear();
  auditor_.resume_deferred_audits();
  failed_transfer_ids_.clear();
  is_latency_sensitive_ = has_open_stream_ = false;
  const Duration stall_time = executor_monitor_.update_stall_time(now);
  const bool is_sweep = sweep_timer_.start_poll(replicas_.size(), now);
  if (is_sweep) active_replicas_.clear();
  TimePoint deadline = sweep_timer_.get_deadline();
  for (const std::weak_ptr<DiskReplica>& entry : is_sweep ? replicas_ : active_replicas_) {
    const auto replica = entry.lock();
    if (!replica) continue;
    replica->set_storage_stall_time(stall_time);
    const TimePoint replica_deadline = replica->poll(now);
    deadline = std::min(deadline, replica_deadline);
    const bool is_idle = replica->get_status().published_digest && !replica->get_status().failure;
    if (is_sweep && (!is_idle || sweep_timer_.must_stay_active(replica_deadline))) active_replicas_.push_back(entry);
    if (replica->get_transfer().kind == TransferKind::kDataset && !replica->get_status().published_digest &&
        !replica->is_stalled())
      unpublished_replicas_.push_back(entry);
    is_latency_sensitive_ |= replica->is_latency_sensitive();
    has_open_stream_ |= replica->is_open_stream();
    if (replica->get_status().failure) failed_transfer_ids_.insert(replica->get_transfer().id);
  }
  return deadline;
}

// The sync executor runs this before the new replica's first write, which a full disk would refuse.
void DiskReplicaStore::reclaim_space(const Announcement& announcement) {
  const TransferIdentity& transfer = announcement.transfer;
  std::vector<TransferIdentity> kept_transfers;
  if (transfer.kind == TransferKind::kDataset) kept_transfers.push_back(transfer);
  std::vector<std::weak_ptr<DiskReplica>> abandoned;
  for (const std::weak_ptr<DiskReplica>& entry : replicas_) {
    const auto replica = entry.lock();
    if (!replica || !replica->yields_space_to(announcement)) continue;
    abandoned.push_back(entry);
    kept_transfers.push_back({.name = replica->get_transfer().name});
  }
  // A quota, or a dataset above the free space, shows only as the failure of the previous attempt.
  const bool has_failed = failed_transfer_ids_.contains(transfer.id);
  RunningLabels running_labels = list_running_labels();
  running_labels[transfer.name].insert(transfer.version);
  const auto reclaim = [&file_system = file_system_, directory = options_.data_directory,
                        kept_count = options_.kept_version_count, transfer, running_labels, kept_transfers,
                        has_failed] {
    // The sink's space check empties the dataset's trash.
    if (transfer.kind == TransferKind::kDataset) {
      VersionCleaner(file_system, directory, transfer)
          .retire_surplus_versions(kept_count, running_labels.at(transfer.name));
    }
    if (!has_failed && !is_disk_nearly_full(file_system, directory)) return false;
    for (const TransferIdentity& kept : kept_transfers) delete_abandoned_logs(file_system, directory, kept);
    return true;
  };
  reclaim_jobs_.submit(executors_.sync, reclaim, [abandoned](bool has_reclaimed) {
    for (const std::weak_ptr<DiskReplica>& entry : abandoned) {
      if (const auto replica = entry.lock(); replica && has_reclaimed) replica->restart_verification();
    }
  });
}

RunningLabels DiskReplicaStore::list_running_labels() const {
  RunningLabels labels;
  for (const std::weak_ptr<DiskReplica>& entry : replicas_) {
    if (const auto replica = entry.lock()) labels[replica->get_transfer().name].insert(replica->get_transfer().version);
  }
  return labels;
}

void DiskReplicaStore::run_maintenance() {
  auditor_.retry_audits();
  sweeper_.start_sweep(options_.kept_version_count, list_running_labels());
}

void DiskReplicaStore::check_damage_marks() {
  for (const std::weak_ptr<DiskReplica>& entry : replicas_) {
    if (const auto replica = entry.lock()) replica->check_damage_mark();
  }
}

void DiskReplicaStore::check_files() {
  for (const std::weak_ptr<DiskReplica>& entry : replicas_) {
    if (const auto replica = entry.lock()) replica->check_files();
  }
  auditor_.request_pass(VersionAuditor::Scope::kChangedVersions);
}

VersionAuditor::ReplicaProgress DiskReplicaStore::get_replica_progress(const TransferIdentity& transfer) const {
  using enum VersionAuditor::ReplicaState;
  for (const std::weak_ptr<DiskReplica>& entry : replicas_) {
    const auto replica = entry.lock();
    if (replica && replica->is_publishing(transfer) && !replica->get_status().failure)
      return {replica->get_status().published_digest ? kVerified : kVerifying, replica->get_status().durable_end};
  }
  return {};
}

std::shared_ptr<FrameSink> DiskReplicaStore::create_sink(const Announcement& announcement) const {
  const TransferIdentity& transfer = announcement.transfer;
  TREECAST_CHECK(is_valid_label(transfer.name));
  if (transfer.kind == TransferKind::kStream) {
    return std::make_shared<StreamSink>(
        file_system_, options_.data_directory, transfer, get_frame_verifier(announcement), options_.stream_spool_size,
        options_.has_public_streams, StreamBranch::from_announcement(announcement), options_.stream_retention_size);
  }
  return std::make_shared<DatasetSink>(file_system_, options_.data_directory, transfer,
                                       get_frame_verifier(announcement), options_.kept_version_count,
                                       options_.uses_hard_links);
}

}  // namespace treecast
