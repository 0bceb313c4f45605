#pragma once

#include "storage/replica/header_finder.h"
#include "storage/replica/pipeline_context.h"

namespace treecast {

/// Verifies resident headers and payloads, in any order. A verified header adds a frame to the table, and a verified
/// payload moves it to FrameStage::kWrite. Bytes that fail are discarded. The job that hashes a dataset's content also
/// writes it, while it is in the CPU's cache.
class FrameVerifier {
 public:
  /// Called for each frame that failed verification.
  using FailureHandler = std::function<void(ByteSource source)>;

  FrameVerifier(PipelineContext& context, FrameTable& frames, HeaderFinder& finder, JobScope::Observer observer,
                FailureHandler failure_handler);

  /// Checks some headers on the event loop, which costs less than a job's two wake-ups. Returns false if there were
  /// none.
  bool check_headers();
  /// A batch of payloads that is not full waits while any job is pending, and so grows with the load. Returns the time
  /// at which to call again.
  TimePoint start_jobs(TimePoint now);

 private:
  struct PayloadCheck {
    Range range;
    std::vector<Chunk> chunks;
    Payload bytes;
    std::optional<uint64_t> content_offset;  ///< Set if the job must write the payload.
    RangeSet failed;
  };
  using Batch = std::vector<PayloadCheck>;

  /// Returns false if no batch is due.
  bool start_job(TimePoint now);
  bool is_new_content(const PendingFrame& frame) const;
  /// True if the job that verifies `frame` writes its payload.
  bool needs_write(const PendingFrame& frame) const;
  static void hash_payloads(Batch& batch);
  static void write_payloads(const Batch& batch, FrameSink& sink);
  /// Returns false if the candidate is not a frame of this log.
  bool check_header(HeaderCandidate& candidate);
  void finish_payload_check(PendingFrame& frame, const RangeSet& failed);

  PipelineContext& context_;
  FrameTable& frames_;
  HeaderFinder& finder_;
  FailureHandler failure_handler_;
  size_t job_count_ = 0;
  bool has_trailer_ = false;
  TimePoint batch_deadline_ = kInfiniteFuture;  ///< Of the batch that is not full.
  JobScope jobs_;
};

}  // namespace treecast
