#pragma once

#include <unordered_map>

#include "storage/replica/frame_table.h"
#include "storage/replica/pipeline_context.h"

namespace treecast {

/// Copies the skipped chunks that are not seeded from other versions, or from earlier frames of the same log. Chunks
/// are looked up as soon as their frame is received, so that the missing ones are fetched early, but are loaded into
/// the window only shortly before they are needed.
class ChunkReuser {
 public:
  ChunkReuser(PipelineContext& context, FrameTable& frames, JobScope::Observer observer)
      : context_(context), frames_(frames), jobs_(std::move(observer)) {}

  /// The first look-up starts indexing the base. The sink has committed the log below `committed_end`.
  void start_jobs(Offset committed_end);
  /// Keeps the chunks of a frame that is stored but not committed findable, up to a limit.
  void index_stored_frame(const PendingFrame& frame);

 private:
  struct Copy {
    Range range;
    ChunkLocation location;
    Range source;  ///< The log range that must be stored first; empty for a committed chunk or one of the base.

    /// Appends `next` if it continues this copy in both the log and the source.
    bool try_extend(const Copy& next);
  };
  struct IndexedChunk {
    Offset log_offset = 0;
    uint64_t content_offset = 0;
  };

  void load_base();
  void start_lookup();
  void resolve_frame(PendingFrame& frame, const ChunkLocations& locations);
  void index_frame(const PendingFrame& frame);
  /// Searches the uncommitted frames that precede `frame`.
  std::optional<IndexedChunk> find_uncommitted_chunk(const PendingFrame& frame, const Chunk& chunk);
  void start_load(PendingFrame& frame, const std::vector<Copy>& copies);

  PipelineContext& context_;
  FrameTable& frames_;
  bool is_lookup_pending_ = false;                        ///< Also while the base is being indexed.
  std::optional<std::shared_ptr<const ChunkBase>> base_;  ///< Set once loaded; null if there is no base.
  std::unordered_map<uint64_t, IndexedChunk> index_;      ///< The first chunk of each digest prefix within indexed_.
  RangeSet indexed_;
  size_t pruned_index_size_ = 0;                ///< The size of index_ after the last removal of its committed chunks.
  std::map<Offset, std::vector<Copy>> copies_;  ///< By the start of their frame, which is in FrameStage::kCopy.
  size_t load_count_ = 0;
  JobScope jobs_;
};

}  // namespace treecast
