#pragma once

#include <deque>

#include "storage/replica/pipeline_context.h"

namespace treecast {

/// A frame whose header is verified.
struct PendingFrame {
  enum class State : uint8_t { kIncomplete, kHashing, kVerified };
  enum class Step : uint8_t { kNotStarted, kRunning, kFinished };

  FrameHeader header;
  Range range;  ///< Header and payload.
  State state = State::kIncomplete;
  Step seed_check = Step::kNotStarted;
  RangeSet seeded;  ///< The chunks that the SeedVerifier found on the disk.

  Range get_payload_range() const { return {header.get_payload_offset(), range.end}; }
  RangeSet get_unseeded_ranges() const {
    RangeSet ranges{get_payload_range()};
    ranges.erase_all(seeded);
    return ranges;
  }
};

/// Finds and verifies the frames from one offset of the log on, as their bytes become resident. Headers are verified in
/// order, without waiting for payloads; payloads are verified in any order. Bytes that fail are discarded.
class FrameVerifier {
 public:
  /// Called for each frame that failed verification.
  using FailureHandler = std::function<void(ByteSource source)>;

  /// Whether get_begin() is a frame boundary. The first header's signature confirms or rejects it.
  enum class Boundary : uint8_t { kUnconfirmed, kConfirmed, kRejected };

  FrameVerifier(PipelineContext& context, Offset begin, JobScope::Observer observer, FailureHandler failure_handler);

  /// Starts to verify the headers and payloads that are resident. Discards nothing.
  void start_jobs();
  bool has_pending_jobs() const { return job_count_ > 0; }

  Boundary get_boundary() const { return boundary_; }
  void confirm_boundary() { boundary_ = Boundary::kConfirmed; }
  /// Frames that start at or above the limit are left to another verifier.
  Offset get_limit() const { return limit_; }
  void set_limit(Offset limit) { limit_ = limit; }

  /// Consecutive frames. The owner removes verified frames from the front.
  std::deque<PendingFrame>& get_frames() { return frames_; }
  const std::deque<PendingFrame>& get_frames() const { return frames_; }
  /// The offset of the first frame that was not removed.
  Offset get_begin() const { return frames_.empty() ? next_header_offset_ : frames_.front().range.begin; }
  /// The frames, and those whose headers are being checked.
  Range get_used_range() const { return {get_begin(), std::max(next_header_offset_, pending_headers_end_)}; }
  /// The bytes that are known to belong to the first unverified header. Empty after the last header.
  Range get_next_header_range() const { return find_header_range(next_header_offset_).intersect({0, limit_}); }
  /// The end of that header even if it exceeds the limit, which is then no frame boundary.
  Offset get_next_header_end() const { return find_header_range(next_header_offset_).end; }

 private:
  struct HeaderCandidate {
    Offset offset = 0;
    Bytes bytes;
    std::optional<PendingFrame> frame;  ///< Unset if the header is malformed or its signature failed.
  };
  struct PayloadCheck {
    Range range;
    std::vector<Chunk> chunks;
    PinnedRange memory;
    RangeSet seeded;
    RangeSet failed;
  };
  /// A payload is hashed together with its header if both are resident, which saves a hand-over between threads.
  struct Job {
    std::vector<HeaderCandidate> headers;
    std::vector<PayloadCheck> payloads;
    uint64_t payload_size = 0;
  };

  /// Returns true if it started a full batch.
  bool start_job(Executor& executor);
  Offset get_end() const { return std::min(limit_, log_end_); }
  Range find_header_range(Offset offset) const;
  /// Follows the chain of resident headers, trusting their sizes before their signatures are checked.
  std::vector<HeaderCandidate> collect_header_candidates() const;
  void add_payload_check(PendingFrame& frame, Job& job);
  void finish_header_checks(std::vector<HeaderCandidate> candidates);
  static void hash_payloads(std::vector<PayloadCheck>& checks);
  void finish_payload_check(const PayloadCheck& check);

  PipelineContext& context_;
  FailureHandler failure_handler_;
  std::deque<PendingFrame> frames_;
  Offset next_header_offset_;
  Offset pending_headers_end_ = 0;  ///< The end of the frames whose headers a job is checking, or 0.
  Offset limit_ = kMaxOffset;
  Offset log_end_ = kMaxOffset;
  Boundary boundary_ = Boundary::kUnconfirmed;
  size_t job_count_ = 0;
  JobScope jobs_;
};

}  // namespace treecast
