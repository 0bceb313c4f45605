#pragma once

#include "storage/replica/frame_verifier.h"

namespace treecast {

/// Reads and hashes the seeded content of each frame where it is, on several threads. The chunks that match become
/// the frame's `seeded` ranges, which need no memory and are not written.
class SeedVerifier {
 public:
  /// `mismatch_handler` is called if a file that seemed unchanged differs from the signed digests.
  SeedVerifier(PipelineContext& context, JobScope::Observer observer, std::function<void()> mismatch_handler);

  /// Call it once the sink has the manifest.
  void set_content(std::shared_ptr<const SeededContent> content) { content_ = std::move(content); }
  /// True while `frame` must be neither filled from the base nor written.
  bool is_pending(const PendingFrame& frame) const;
  /// `verifier` keeps its frames until they are no longer pending.
  void start_jobs(FrameVerifier& verifier);

 private:
  void start_job(PendingFrame& frame);
  void finish_job(PendingFrame& frame, RangeSet matches);

  PipelineContext& context_;
  std::function<void()> mismatch_handler_;
  std::shared_ptr<const SeededContent> content_;
  size_t job_count_ = 0;
  JobScope jobs_;
};

}  // namespace treecast
