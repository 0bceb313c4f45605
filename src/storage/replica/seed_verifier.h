#pragma once

#include "storage/replica/frame_table.h"
#include "storage/replica/seed_prefetcher.h"

namespace treecast {

/// Reads and hashes the seeded content of each frame where it is, on several threads. The chunks that match become
/// the frame's `seeded` ranges, which need no memory and are not written.
class SeedVerifier {
 public:
  /// `mismatch_handler` is called if a file that seemed unchanged differs from the signed digests.
  SeedVerifier(PipelineContext& context, FrameTable& frames, JobScope::Observer observer,
               std::function<void()> mismatch_handler);

  /// The sink has committed `committed_content_size` bytes.
  void start_jobs(uint64_t committed_content_size);

 private:
  void start_job(PendingFrame& frame);
  void finish_job(PendingFrame& frame, RangeSet matches);

  PipelineContext& context_;
  FrameTable& frames_;
  std::function<void()> mismatch_handler_;
  size_t job_count_ = 0;
  uint64_t started_content_end_ = 0;  ///< Of the highest skipped frame whose check has started.
  SeedPrefetcher prefetcher_;
  JobScope jobs_;
};

}  // namespace treecast
