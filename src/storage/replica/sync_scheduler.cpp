#include "storage/replica/sync_scheduler.h"

#include <utility>

#include "base/check.h"

namespace treecast {
namespace {

/// A stream's syncs free the sender's buffer. A dataset's only bound what a restart fetches again.
constexpr Duration kStreamSyncDelay = 100ms;
constexpr Duration kDatasetSyncDelay = 400ms;
/// This many unsynced bytes start a sync at once.
constexpr uint64_t kSyncSize = 128 * kMiB;
constexpr uint64_t kMaxUnsyncedSize = 3 * kSyncSize;

}  // namespace

SyncScheduler::SyncScheduler(PipelineContext& context, JobScope::Observer observer)
    : context_(context), jobs_(std::move(observer)) {}

void SyncScheduler::handle_commit(Offset end, uint64_t content_size, uint64_t run_id) {
  committed_end_ = end;
  committed_content_size_ = content_size;
  committed_run_id_ = run_id;
}

bool SyncScheduler::is_backlogged() const { return unsynced_size_ + syncing_size_ > kMaxUnsyncedSize; }

TimePoint SyncScheduler::start_jobs(TimePoint now, bool may_publish) {
  const bool has_unsynced_frames = committed_end_ > requested_end_ || unsynced_size_ > 0;
  if (has_unsynced_frames) {
    const Duration delay = context_.transfer.kind == TransferKind::kStream ? kStreamSyncDelay : kDatasetSyncDelay;
    const bool is_urgent = checksum_ || unsynced_size_ >= kSyncSize;
    sync_deadline_ = std::min(sync_deadline_, is_urgent ? now : now + delay);
  }
  if (is_job_pending_) return kInfiniteFuture;
  if (now >= sync_deadline_) {
    start_sync();
  } else if (checksum_ && may_publish && !context_.status.published_digest) {
    start_publication();
  }
  return sync_deadline_;
}

void SyncScheduler::start_sync() {
  is_job_pending_ = true;
  requested_end_ = committed_end_;
  syncing_size_ = std::exchange(unsynced_size_, 0);
  sync_deadline_ = kInfiniteFuture;
  jobs_.submit(
      context_.executors.sync,
      [sink = context_.sink, end = requested_end_, size = committed_content_size_] { sink->sync(end, size); },
      [this, size = committed_content_size_, run_id = committed_run_id_] {
        is_job_pending_ = false;
        syncing_size_ = 0;
        context_.status.durable_end = requested_end_;
        context_.status.durable_content_size = size;
        context_.status.durable_run_id = run_id;
      });
}

void SyncScheduler::start_publication() {
  TREECAST_CHECK(context_.status.durable_end == committed_end_);
  is_job_pending_ = true;
  jobs_.submit(
      context_.executors.sync, [sink = context_.sink] { sink->publish(); },
      [this] {
        is_job_pending_ = false;
        context_.status.published_digest = checksum_;
      });
}

}  // namespace treecast
