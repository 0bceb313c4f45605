#pragma once

#include <set>

#include "storage/replica/chunk_check.h"
#include "storage/replica/seed_prefetcher.h"
#include "storage/replica/write_scheduler.h"

namespace treecast {

/// Completes the content frames of which the disk may hold a part. Bytes from the network are verified and written
/// first, so that they never wait in RAM for earlier frames. Skipped ones are verified in place or copied: in a changed
/// file by that same job, which then needs one read and whole pages, and otherwise later and in log order.
///
///   buffered --written--> skipped --all found--> verified
///      ^                  |     ^
///      |             rejected   deferred, until the earlier content that it repeats is committed
///      +----received------+
class ChunkReuser {
 public:
  ChunkReuser(PipelineContext& context, FrameTable& table, std::shared_ptr<FrameWriter> writer,
              SyncScheduler& sync_scheduler, const JobScope::Observer& observer,
              std::function<void(ByteSource)> failure_handler);

  /// Call it for bytes from the network.
  void handle_arrival(Range range);
  /// Takes the frames of FrameStage::kReuse out of the table.
  void start_jobs();
  /// The begin of the first frame that is not verified yet, or kMaxOffset.
  Offset get_begin() const { return frames_.empty() ? kMaxOffset : frames_.begin()->second.range.begin; }

 private:
  /// In one queue, in one job, or waiting for rejected bytes.
  struct Frame {
    Range range;
    Range content_range;
    RangeSet unverified;               ///< Whole chunks.
    uint64_t awaited_content_end = 0;  ///< See ChunkCheck.
    ByteSource buffered_source = ByteSource::kNetwork;
    std::optional<Digest> header_digest;  ///< Set once the header is written.
    bool is_waiting = false;              ///< For rejected bytes.
  };
  struct Stage {
    std::set<Offset> queue;  ///< Keys of frames_.
    size_t job_count = 0;    ///< Frames that are being checked or written.
  };
  struct Job {
    Frame* frame = nullptr;
    Stage* stage = nullptr;
    RangeSet ranges;
    std::shared_ptr<ChunkCheck> check = std::make_shared<ChunkCheck>();
  };

  void take_frame(PendingFrame& pending);
  void route_frame(Frame& frame);
  /// Starts jobs for the queued frames that end at or below `end`.
  void start_stage(Stage& stage, Offset end);
  void start_check(Frame& frame, Stage& stage);
  void start_write();
  void finish_job(const Job& job);

  PipelineContext& context_;
  FrameTable& table_;
  std::shared_ptr<FrameWriter> writer_;
  SyncScheduler& sync_scheduler_;
  std::function<void(ByteSource)> failure_handler_;
  LazyChunkBase base_;
  std::shared_ptr<std::atomic<bool>> expects_match_ = std::make_shared<std::atomic<bool>>();  ///< See ChunkCheck.
  std::map<Offset, Frame> frames_;  ///< By the end of their range.
  std::set<Offset> unwritten_;      ///< The begins of the frames whose headers are not written.
  Stage buffered_;
  Stage skipped_;
  std::multimap<uint64_t, Offset> deferred_;  ///< By ChunkCheck::awaited_content_end.
  std::vector<Job> write_queue_;
  bool is_writing_ = false;
  uint64_t started_content_end_ = 0;  ///< Of the highest frame whose chunks were looked for on the disk.
  SeedPrefetcher prefetcher_;
  JobScope jobs_;
};

}  // namespace treecast
