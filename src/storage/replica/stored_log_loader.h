#pragma once

#include "storage/replica/frame_verifier.h"

namespace treecast {

/// Loads the bytes that a sink held when it was opened into the window, shortly ahead of the verifier, which then
/// treats them like received bytes. Unreadable bytes are discarded.
class StoredLogLoader {
 public:
  StoredLogLoader(PipelineContext& context, RangeSet stored, JobScope::Observer observer,
                  std::function<void(Range)> load_handler, FrameVerifier::FailureHandler failure_handler);

  /// Starts to load bytes below `end`, as far as the window has memory.
  void start_jobs(Offset end);
  /// True once the last load has started.
  bool is_finished() const { return unloaded_.empty(); }
  bool has_jobs() const { return job_count_ > 0; }

 private:
  void start_load(Range range);

  PipelineContext& context_;
  RangeSet unloaded_;
  std::function<void(Range)> load_handler_;
  FrameVerifier::FailureHandler failure_handler_;
  size_t job_count_ = 0;
  JobScope jobs_;
};

}  // namespace treecast
