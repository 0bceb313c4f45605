#pragma once

#include "storage/replica/header_finder.h"
#include "storage/replica/pipeline_context.h"

namespace treecast {

/// Verifies resident headers and payloads, in any order. A verified header adds a frame to the table, and a verified
/// payload moves it to FrameStage::kWrite. Bytes that fail are discarded.
class FrameVerifier {
 public:
  /// Called for each frame that failed verification.
  using FailureHandler = std::function<void(ByteSource source)>;

  FrameVerifier(PipelineContext& context, FrameTable& frames, HeaderFinder& finder, JobScope::Observer observer,
                FailureHandler failure_handler);

  /// Without `allows_partial_batch`, it starts only full batches of payloads, and no check of headers.
  /// Returns true if complete frames may have to wait for a pending job.
  bool start_jobs(bool allows_partial_batch);
  /// The bytes that the pending check of headers uses, although they are in no frame of the table.
  const RangeSet& get_candidate_ranges() const { return candidate_ranges_; }

 private:
  struct PayloadCheck {
    Range range;
    std::vector<Chunk> chunks;
    Payload bytes;
    RangeSet failed;
  };
  /// A payload is hashed together with its header if both are resident, which saves a hand-over between threads.
  struct Job {
    std::vector<HeaderCandidate> headers;
    std::map<Offset, PayloadCheck> payloads;  ///< By the start of their frame.
    uint64_t payload_size = 0;
  };

  /// Returns true if it started a full batch.
  bool start_job(Executor& executor, bool allows_partial_batch);
  void add_payload_check(const PendingFrame& frame, Job& job) const;
  static void hash_payloads(std::map<Offset, PayloadCheck>& checks);
  void finish_job(Job job);
  /// Returns the new frame, or nullptr.
  PendingFrame* finish_header_check(HeaderCandidate& candidate);
  void finish_payload_check(PendingFrame& frame, const RangeSet& failed);

  PipelineContext& context_;
  FrameTable& frames_;
  HeaderFinder& finder_;
  FailureHandler failure_handler_;
  RangeSet candidate_ranges_;
  size_t job_count_ = 0;
  JobScope jobs_;
};

}  // namespace treecast
