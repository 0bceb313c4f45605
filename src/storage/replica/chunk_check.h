#pragma once

#include <atomic>
#include <future>

#include "storage/common/frame_sink.h"
#include "storage/fs/pieces.h"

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

/// Looks for the right bytes of some chunks of one content frame, and writes those that the disk lacks. Each function
/// blocks, and removes the chunks that it finds from `pending`. All ranges but `changed` are whole chunks, in log
/// offsets.
struct ChunkCheck {
  FrameHeader header;
  Bytes encoded_header;
  std::vector<std::pair<Range, Payload>> received;  ///< The bytes from the network.
  RangeSet pending;
  RangeSet changed;                  ///< The content offsets that must be written.
  RangeSet deferred;                 ///< Skipped chunks that a later check must look for.
  uint64_t awaited_content_end = 0;  ///< The end of the uncommitted content that they repeat.
  bool has_found_damage = false;     ///< In an unchanged file or in the base.

  /// `stored` describes chunks that were read from their final location on the disk.
  void match_chunks(const ChunkSequence& stored);
  /// Reads the chunks that lie within the content offsets `seeded` from their final location, in one request, and
  /// verifies those of `ranges`. `expects_match` is the result for the last frame of a changed file.
  void verify_in_place(FrameSink& sink, const RangeSet& ranges, const RangeSet& seeded, const RangeSet& unchanged,
                       std::atomic<bool>& expects_match);
  void verify_received();
  void copy_from_base(const ChunkBase& base);
  /// Requires that all earlier frames are stored.
  void copy_from_log(FrameSink& sink, uint64_t committed_content_end);
  /// Writes `changed`, and frees the memory.
  void write_changes(FrameSink& sink);

 private:
  MutableByteView get_bytes(Range range);
  /// Hashes the pending chunks of `ranges` in the buffer, and returns the correct ones.
  RangeSet verify_buffered(RangeSet ranges);
  /// Reads the pending chunks that have a location.
  void copy_chunks(const ChunkLocations& locations, const auto& read);

  Buffer buffer_;     ///< For the payload; allocated on first use.
  RangeSet stored_;   ///< Where the buffer held what the disk holds, before verify_received().
  RangeSet correct_;  ///< Verified in the buffer.
};

}  // namespace treecast
