#pragma once

#include "storage/replica/frame_table.h"
#include "storage/replica/frame_writer.h"
#include "storage/replica/sync_scheduler.h"

namespace treecast {

/// Passes the frames of FrameStage::kWrite to the FrameWriter, and removes the stored ones from the table.
///
/// A dataset's content is already written, so its headers are stored in any order. A stream's frame beyond a gap must
/// be written twice, so it waits in RAM unless it continues the live range or memory is short. A manifest or trailer
/// waits for the preceding commit.
class WriteScheduler {
 public:
  WriteScheduler(PipelineContext& context, FrameTable& frames, SyncScheduler& sync_scheduler, Offset log_begin,
                 JobScope::Observer observer);

  /// Returns the time at which to call again. `commit_limit` is ChunkReuser::get_begin().
  TimePoint start_jobs(TimePoint now, Offset release_offset, Offset commit_limit);
  const std::shared_ptr<FrameWriter>& get_writer() const { return writer_; }
  /// The size of the verified frames that wait for missing bytes.
  uint64_t count_blocked_bytes() const;

 private:
  struct Batch {
    std::vector<PendingFrame*> frames;
    uint64_t size = 0;
    size_t chunk_count = 0;
  };

  bool is_stream() const { return context_.transfer.kind == TransferKind::kStream; }
  /// The verified frames that continue a stored range which the protocol is extending or which is being re-verified.
  RangeSet find_consecutive_frames() const;
  RangeSet select_frames() const;
  uint64_t count_bytes_to_write(const PendingFrame& frame) const;
  FrameWriter::Frame prepare_write(const PendingFrame& frame) const;
  void start_job(std::vector<PendingFrame*> frames, Offset release_offset);
  void finish_job(std::span<PendingFrame* const> frames, const FrameWriter::Result& result);

  PipelineContext& context_;
  FrameTable& frames_;
  SyncScheduler& sync_scheduler_;
  std::shared_ptr<FrameWriter> writer_;
  size_t job_count_ = 0;
  Offset refused_begin_ = kMaxOffset;  ///< The lowest frame for which the spool had no room, until retry_time_.
  TimePoint retry_time_ = kInfiniteFuture;
  JobScope jobs_;
};

}  // namespace treecast
