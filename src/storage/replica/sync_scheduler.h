#pragma once

#include "storage/replica/pipeline_context.h"

namespace treecast {

/// The last stage of a replica's pipeline: syncs the committed prefix of the log, and publishes the complete log.
/// Sets durable_end, durable_content_size, durable_run_id and published_digest.
class SyncScheduler {
 public:
  SyncScheduler(PipelineContext& context, JobScope::Observer observer);

  /// The sink has written `size` more bytes, committed or not.
  void handle_write(uint64_t size) { unsynced_size_ += size; }
  /// The sink has committed the frames below `end`, which hold `content_size` bytes of content.
  /// See ReplicaStatus::durable_run_id for `run_id`.
  void handle_commit(Offset end, uint64_t content_size, uint64_t run_id);
  Offset get_committed_end() const { return committed_end_; }
  uint64_t get_committed_content_size() const { return committed_content_size_; }
  /// The sink has committed the whole log.
  void set_checksum(const Digest& checksum) { checksum_ = checksum; }
  const std::optional<Digest>& get_checksum() const { return checksum_; }
  /// True if writing must wait, to bound the dirty pages.
  bool is_backlogged() const;

  /// Starts a sync or the publication if one is due. Returns the time at which to call again.
  TimePoint start_jobs(TimePoint now, bool may_publish);

 private:
  void start_sync();
  void start_publication();

  PipelineContext& context_;
  Offset committed_end_ = 0;
  uint64_t committed_content_size_ = 0;
  uint64_t committed_run_id_ = 0;
  std::optional<Digest> checksum_;
  Offset requested_end_ = 0;    ///< The end of the latest sync, finished or not.
  uint64_t unsynced_size_ = 0;  ///< Written since the latest sync began.
  uint64_t syncing_size_ = 0;
  TimePoint sync_deadline_ = kInfiniteFuture;
  bool is_job_pending_ = false;
  JobScope jobs_;
};

}  // namespace treecast
