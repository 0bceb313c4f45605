#pragma once

#include "storage/replica/frame_verifier.h"

namespace treecast {

/// Fills skipped ranges from the base. Chunks are looked up as soon as their header is verified, so that the missing
/// ones are fetched early, but are loaded into the window only shortly before they are needed.
class ChunkReuser {
 public:
  ChunkReuser(PipelineContext& context, JobScope::Observer observer);

  /// Looks up the skipped bytes of the verifier's frames, and discards those that the base lacks. The first skip
  /// starts indexing the base.
  void resolve_skips(FrameVerifier& verifier);
  /// Starts to load the resolved bytes shortly above `begin`.
  void start_jobs(Offset begin);

 private:
  struct Copy {
    Range range;
    ChunkBase::Location location = 0;

    /// Appends `next` if it continues this copy in both the log and the base.
    bool try_extend(const Copy& next);
  };

  void load_base();
  void resolve_frame(const PendingFrame& frame);
  void add_copy(const Copy& copy);
  /// Removes and returns the first copies that begin inside `bounds`.
  std::vector<Copy> take_batch(Range bounds);

  PipelineContext& context_;
  bool is_base_requested_ = false;
  std::optional<std::shared_ptr<const ChunkBase>> base_;  ///< Set once loaded; null if there is no base.
  std::map<Offset, Copy> copies_;                         ///< By the start of their range.
  size_t job_count_ = 0;
  JobScope jobs_;
};

}  // namespace treecast
