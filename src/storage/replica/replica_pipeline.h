#pragma once

#include "storage/replica/chunk_reuser.h"
#include "storage/replica/frame_verifier.h"
#include "storage/replica/partial_frame_checker.h"
#include "storage/replica/stored_log_loader.h"
#include "storage/replica/write_scheduler.h"

namespace treecast {

/// One pass over a log, from an opened sink to publication:
///
///   network ---------+
///   StoredLogLoader -+-> LogWindow -> HeaderFinder -> FrameVerifier -> WriteScheduler -> SyncScheduler
///                                                 +--> ChunkReuser ------------------------^
///
/// The stages take their frames from the FrameTable. A frame is stored as soon as it is complete, and committed when
/// all earlier ones are.
class ReplicaPipeline {
 public:
  /// Called with what a job threw. Must destroy the pipeline.
  using ErrorHandler = std::function<void(const std::exception_ptr& error)>;

  /// Resets the context's window to `log`.
  ReplicaPipeline(PipelineContext& context, const StoredLog& log, ErrorHandler error_handler);
  ~ReplicaPipeline();

  /// See Replica.
  uint64_t adopt_payload(Offset offset, const Payload& payload);
  void skip(Range range);
  void set_live_cursor(std::optional<Offset> frame_begin);

  /// Starts the jobs that are ready, and returns the time at which to call again.
  TimePoint poll(TimePoint now, Offset release_offset, bool may_publish);
  /// Set once the whole log is committed.
  const std::optional<Digest>& get_checksum() const { return sync_scheduler_.get_checksum(); }
  bool has_unloaded_bytes() const { return !loader_.is_finished(); }

 private:
  JobScope::Observer create_observer();
  FrameVerifier::FailureHandler create_failure_handler();
  void handle_verification_failure(ByteSource source);
  /// Routes the frames and headers that have new bytes, and updates the status.
  void update_state();
  void route_new_bytes();
  void move_live_cursor(std::optional<Offset> frame_begin);
  void drop_abandoned_bytes();
  void update_backlog_size();
  /// Returns the time at which to call again.
  TimePoint start_jobs(TimePoint now);
  /// The end of the stored bytes that the sink can read, which excludes the content until the manifest is committed.
  Offset find_readable_end();

  PipelineContext& context_;
  ErrorHandler error_handler_;
  FrameTable frames_;
  HeaderFinder finder_;
  StoredLogLoader loader_;
  FrameVerifier verifier_;
  SyncScheduler sync_scheduler_;
  WriteScheduler write_scheduler_;
  ChunkReuser reuser_;
  PartialFrameChecker partial_checker_{context_.window, frames_, [this] { update_state(); }};

  std::optional<Offset> live_begin_;
  RangeSet abandoned_;       ///< Left by the live cursor. Its incomplete frames are dropped once the others are found.
  RangeSet unrouted_;        ///< The bytes that were received, loaded or skipped since route_new_bytes().
  bool has_changed_ = true;  ///< Since the last start_jobs().
  bool is_damage_marked_ = false;
  bool is_audit_requested_ = false;
  TimePoint retry_time_ = kInfiniteFuture;  ///< Of start_jobs().
  JobScope jobs_;
};

}  // namespace treecast
