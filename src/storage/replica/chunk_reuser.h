#pragma once

#include <future>
#include <unordered_map>

#include "storage/replica/seed_verifier.h"

namespace treecast {

/// The result of FrameSink::load_base(), which the first get() computes.
using LazyChunkBase = std::shared_future<std::shared_ptr<const ChunkBase>>;

/// Copies the skipped chunks that are not seeded from other versions, or from earlier frames of the same log. Chunks
/// are looked up as soon as their frame is received, so that the missing ones are fetched early, but are loaded into
/// the window only shortly before they are needed.
class ChunkReuser {
 public:
  ChunkReuser(PipelineContext& context, const SeedVerifier& seed_verifier, LazyChunkBase base,
              JobScope::Observer observer);

  /// Discards the skipped bytes of the verifier's next header and of the manifest, which no look-up can find.
  void discard_skipped_metadata(FrameVerifier& verifier);
  /// Starts to look up the skipped bytes of the verifier's frames, and to load the resolved ones at its beginning. The
  /// first look-up starts indexing the base.
  void start_jobs(FrameVerifier& verifier);
  bool has_pending_jobs() const { return is_lookup_pending_ || load_count_ > 0; }

 private:
  struct Copy {
    Range range;
    ChunkLocation location;

    /// Appends `next` if it continues this copy in both the log and the source.
    bool try_extend(const Copy& next);
  };

  void load_base();
  void start_lookup(FrameVerifier& verifier);
  void resolve_frame(FrameVerifier& verifier, const FrameHeader& header, const ChunkLocations& locations);
  /// Searches the uncommitted frames that precede `header`.
  std::optional<ChunkLocation> find_pending_chunk(FrameVerifier& verifier, const FrameHeader& header,
                                                  const Chunk& chunk);
  void add_copy(const Copy& copy);
  /// Removes and returns the first copies that are near the beginning of `verifier` and whose source can be read.
  std::vector<Copy> take_batch(const FrameVerifier& verifier);
  void start_load(const std::vector<Copy>& batch);

  PipelineContext& context_;
  const SeedVerifier& seed_verifier_;
  LazyChunkBase lazy_base_;
  bool is_lookup_pending_ = false;                        ///< Also while the base is being indexed.
  std::optional<std::shared_ptr<const ChunkBase>> base_;  ///< Set once loaded; null if there is no base.
  /// The first content offset of each digest prefix, for a range of recent frames that ends at pending_index_end_.
  std::unordered_map<uint64_t, uint64_t> pending_index_;
  Offset pending_index_end_ = 0;
  std::map<Offset, Copy> copies_;  ///< By the start of their range.
  size_t load_count_ = 0;
  JobScope jobs_;
};

}  // namespace treecast
