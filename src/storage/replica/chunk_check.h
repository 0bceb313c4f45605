#pragma once

#include <future>

#include "storage/common/frame_sink.h"

namespace treecast {

/// The result of FrameSink::load_base(), which the first get() computes.
using LazyChunkBase = std::shared_future<std::shared_ptr<const ChunkBase>>;

/// Calls `visit` with the index and the log range of each chunk that `ranges` contains.
void visit_chunks(const FrameHeader& header, const RangeSet& ranges, const auto& visit) {
  Range range{0, header.get_payload_offset()};
  for (size_t index = 0; index < header.chunks.size(); ++index) {
    range = {range.end, range.end + header.chunks[index].size};
    if (ranges.contains(range)) visit(index, range);
  }
}

/// Sets the digests of `sequence` from what the sink's disk holds. An unreadable chunk gets an all-zero digest.
void hash_stored_chunks(FrameSink& sink, ChunkSequence& sequence);

/// Looks for the right bytes of some chunks of one content frame. Each function blocks, and removes the chunks that it
/// finds from `pending`. All ranges are whole chunks, in log offsets.
struct ChunkCheck {
  FrameHeader header;
  Bytes bytes;  ///< The encoded header, and then room for the payload if any of it is buffered.
  RangeSet pending;
  RangeSet unwritten;                ///< Verified in `bytes`.
  RangeSet deferred;                 ///< To be copied from content that is not committed yet.
  uint64_t awaited_content_end = 0;  ///< The end of that content.
  bool has_found_damage = false;     ///< In an unchanged file or in the base.

  /// `stored` describes chunks that were read from their final location on the disk.
  void match_chunks(const ChunkSequence& stored);
  /// Reads the chunks that lie within the content offsets `seeded` from their final location.
  void verify_in_place(FrameSink& sink, const RangeSet& seeded, const RangeSet& unchanged);
  /// Hashes the chunks of `ranges` in `bytes`.
  void verify_buffered(RangeSet ranges);
  void copy_from_base(const ChunkBase& base);
  /// Requires that all earlier frames are stored.
  void copy_from_log(FrameSink& sink, uint64_t committed_content_end);
};

}  // namespace treecast
