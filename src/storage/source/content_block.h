#pragma once

#include "base/payload.h"
#include "storage/source/content_reader.h"

namespace treecast {

struct EntryDigest {
  size_t entry_index = 0;
  Digest digest{};
};

/// Consecutive bytes of a dataset's content.
struct ContentPiece {
  Range content;
  SharedBytes memory;

  /// The part of `range` that lies within this piece, which may be empty.
  SharedBytes slice(Range range) const {
    const Range overlap = range.intersect(content);
    return overlap.empty() ? SharedBytes() : memory.slice({overlap.begin - content.begin, overlap.end - content.begin});
  }
};

/// Returns the SHA-256 of each non-empty file that lies within `piece`. `chunks` may list the chunks of the piece,
/// which spares hashing the files that are one chunk.
std::vector<EntryDigest> hash_contained_files(const Manifest& manifest, const ContentPiece& piece,
                                              std::span<const Chunk> chunks = {});

/// A fixed range of a dataset's content, and the chunks that start in it. Blocks are independent until align_chunks(),
/// so that several threads can read, chunk and hash one file.
class ContentBlock {
 public:
  ContentBlock(const Manifest& manifest, Range range, size_t average_chunk_size)
      : manifest_(manifest), range_(range), average_chunk_size_(average_chunk_size) {}

  /// Reads and hashes the block as if a chunk started at its first byte. Blocks, and throws Error.
  void read_chunks(ContentReader reader);
  /// Replaces the first chunks so that they follow those of the previous block, which end at `content_offset`.
  /// Content-defined boundaries coincide again after a few chunks.
  void align_chunks(uint64_t content_offset);

  const std::vector<Chunk>& get_chunks() const { return chunks_; }
  /// The content that the chunks cover.
  ContentPiece get_piece() const { return {chunk_range_, piece_.slice(chunk_range_)}; }

 private:
  ByteView get_bytes(Range content) const {
    return piece_.memory.bytes.subspan(content.begin - range_.begin, content.size());
  }
  /// Returns the chunk that starts at `content_offset`, without its digest.
  Chunk cut_chunk(uint64_t content_offset) const;

  const Manifest& manifest_;
  const Range range_;
  const size_t average_chunk_size_;
  ContentPiece piece_;  ///< From range_.begin to the highest possible end of the last chunk.
  Range chunk_range_;
  std::vector<Chunk> chunks_;
};

}  // namespace treecast
