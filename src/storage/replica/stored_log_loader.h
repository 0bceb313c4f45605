#pragma once

#include "storage/replica/frame_verifier.h"

namespace treecast {

/// Loads the bytes that a sink held when it was opened into the window, shortly ahead of the verifier, which then
/// treats them like received bytes. Unreadable bytes are discarded.
class StoredLogLoader {
 public:
  StoredLogLoader(PipelineContext& context, JobScope::Observer observer, FrameVerifier::FailureHandler failure_handler);

  /// `is_content_readable` is false until the sink has the manifest.
  void start_jobs(FrameVerifier& verifier, bool is_content_readable);

 private:
  Offset find_read_ahead_end(Offset begin) const;
  void start_load(Range range);

  PipelineContext& context_;
  FrameVerifier::FailureHandler failure_handler_;
  size_t job_count_ = 0;
  JobScope jobs_;
};

}  // namespace treecast
