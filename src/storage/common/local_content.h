#pragma once

// The content that a receiver can take from its own disk instead of the network.

#include "storage/log/chunk_locator.h"

namespace treecast {

/// Consecutive chunks of a dataset's content, of at most kMaxFramePayloadSize bytes.
struct ChunkSequence {
  Range content_range;
  std::vector<Chunk> chunks;
};

/// Each call blocks and returns the next chunks, without digests, or none at the end. Calls must not overlap.
using ChunkPredictor = std::function<std::vector<ChunkSequence>()>;

/// The content offsets for which a dataset's files had bytes before the transfer wrote any, usually because they share
/// storage with the previous version. Nothing in them is trusted.
struct SeededContent {
  RangeSet all;
  RangeSet unchanged;    ///< In files that already have their final size and time. A mismatch there suggests damage.
  RangeSet hard_linked;  ///< A part of `unchanged`.
  ChunkPredictor predict_chunks;  ///< Guesses how the sender cuts `unchanged`. May be empty.
};

/// One element for each chunk of a frame: where its bytes probably are. The caller verifies them.
using ChunkLocations = std::vector<std::optional<ChunkLocation>>;

/// The chunks that a receiver holds in other versions of a dataset. Immutable and thread-safe.
class ChunkBase {
 public:
  virtual ~ChunkBase() = default;

  /// Blocks.
  virtual ChunkLocations locate_chunks(const FrameHeader& header) const = 0;
  /// Reads the disk. Bytes that cannot be read leave `output` unchanged.
  virtual void read(ChunkLocation location, MutableByteView output) const = 0;
};

/// Converts a log range inside the payload of a content frame to content offsets.
inline Range convert_to_content_range(const FrameHeader& header, Range log_range) {
  const uint64_t distance = header.get_payload_offset() - header.content_offset;
  return {log_range.begin - distance, log_range.end - distance};
}

}  // namespace treecast
