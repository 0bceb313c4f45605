#pragma once

#include "storage/replica/frame_verifier.h"
#include "storage/replica/seed_prefetcher.h"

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
  /// `verifier` keeps its frames until they are no longer pending, which prefetched ones are on return.
  void start_jobs(FrameVerifier& verifier);
  /// The sink has committed the content below `content_end`.
  void handle_commit(uint64_t content_end) { prefetcher_.forget_chunks(content_end); }

 private:
  void start_job(PendingFrame& frame);
  void finish_job(PendingFrame& frame, RangeSet matches);

  PipelineContext& context_;
  std::function<void()> mismatch_handler_;
  std::shared_ptr<const SeededContent> content_;
  size_t job_count_ = 0;
  uint64_t started_content_end_ = 0;  ///< Of the highest frame whose check has started.
  SeedPrefetcher prefetcher_;
  JobScope jobs_;
};

}  // namespace treecast
