#pragma once

#include "storage/replica/cursor_list.h"
#include "storage/replica/frame_writer.h"
#include "storage/replica/stored_log_loader.h"
#include "storage/replica/sync_scheduler.h"

namespace treecast {

/// One pass over a log, from an opened sink to publication:
///
///   network ---------+
///   StoredLogLoader -+-> LogWindow -> FrameVerifier -> FrameWriter -> SyncScheduler
///   ChunkReuser -----+                  SeedVerifier ------^
///
/// Each Cursor has a verifier and a reuser. Its frames are written at once, and committed when all earlier ones are.
class ReplicaPipeline {
 public:
  /// Called with what a job threw. Must destroy the pipeline.
  using ErrorHandler = std::function<void(const std::exception_ptr& error)>;

  /// Resets the context's window to `log`.
  ReplicaPipeline(PipelineContext& context, const StoredLog& log, ErrorHandler error_handler);
  ~ReplicaPipeline() { context_.status.live_range.reset(); }

  /// See Replica.
  uint64_t write(Range range, ByteView payload);
  void skip(Range range);
  void set_live_cursor(std::optional<Offset> frame_begin);

  /// Starts the jobs that are ready, and returns the time at which to call again.
  TimePoint poll(TimePoint now, Offset release_offset, bool may_publish);
  /// Set once the whole log is committed.
  const std::optional<Digest>& get_checksum() const { return sync_scheduler_.get_checksum(); }

 private:
  JobScope::Observer create_observer();
  FrameVerifier::FailureHandler create_failure_handler();
  void handle_verification_failure(ByteSource source);
  void request_audit();
  /// Applies the consequences of a job's completion or of a skip to the window and the status.
  void update_state();

  void start_jobs(Offset release_offset);
  FrameWriter::Frame prepare_write(const PendingFrame& frame, bool is_stored) const;
  std::vector<FrameWriter::Frame> collect_write_batch(const Cursor& cursor) const;
  void start_writes(Offset release_offset);
  void finish_write(Cursor& cursor, size_t batch_size, const FrameWriter::Result& result);
  void finish_commit(const FrameWriter::Result& result);

  PipelineContext& context_;
  ErrorHandler error_handler_;
  StoredLogLoader loader_;
  SeedVerifier seed_verifier_;
  CursorList cursors_;
  std::shared_ptr<FrameWriter> writer_;
  SyncScheduler sync_scheduler_;

  bool has_changed_ = true;     ///< Since the last poll.
  bool is_content_accessible_;  ///< The sink can read and write content frames.
  bool is_damage_marked_ = false;
  bool is_audit_requested_ = false;
  bool should_evict_ = false;
  bool is_commit_pending_ = false;
  uint64_t content_size_ = 0;   ///< See FrameSink::get_content_size().
  uint64_t deferred_size_ = 0;  ///< The bytes received since the last start_jobs().
  TimePoint deferral_deadline_ = kInfiniteFuture;
  TimePoint write_retry_time_ = kInfiniteFuture;
  JobScope jobs_;
};

}  // namespace treecast
