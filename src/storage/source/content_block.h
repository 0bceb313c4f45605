#pragma once

#include "storage/source/content_reader.h"

namespace treecast {

struct EntryDigest {
  size_t entry_index = 0;
  Digest digest{};
};

/// A fixed range of a dataset's content, and the chunks that start in it. Blocks are independent until align_chunks(),
/// so that several threads can read, chunk and hash one file.
class ContentBlock {
 public:
  /// `buffer` supplies memory, and its contents are ignored.
  ContentBlock(const Manifest& manifest, Range range, size_t average_chunk_size, Bytes buffer)
      : manifest_(manifest), range_(range), average_chunk_size_(average_chunk_size), bytes_(std::move(buffer)) {}

  /// Reads and hashes the block as if a chunk started at its first byte. Blocks, and throws Error.
  void read_chunks(ContentReader reader);
  /// Replaces the first chunks so that they follow those of the previous block, which end at `content_offset`.
  /// Content-defined boundaries coincide again after a few chunks.
  void align_chunks(uint64_t content_offset);

  const std::vector<Chunk>& get_chunks() const { return chunks_; }
  /// The content that the chunks cover.
  Range get_chunk_range() const { return chunk_range_; }
  /// The bytes of `content` that lie within get_chunk_range().
  ByteView get_bytes(Range content) const;
  /// The SHA-256 of each non-empty file that lies within the block.
  const std::vector<EntryDigest>& get_file_digests() const { return file_digests_; }
  Bytes release_buffer() { return std::move(bytes_); }

 private:
  ByteView slice_buffer(Range content) const {
    return ByteView(bytes_).subspan(content.begin - range_.begin, content.size());
  }
  /// Returns the chunk that starts at `content_offset`, without its digest.
  Chunk cut_chunk(uint64_t content_offset) const;
  void hash_contained_files();

  const Manifest& manifest_;
  const Range range_;
  const size_t average_chunk_size_;
  Bytes bytes_;  ///< From range_.begin to the highest possible end of the last chunk.
  Range chunk_range_;
  std::vector<Chunk> chunks_;
  std::vector<EntryDigest> file_digests_;
};

}  // namespace treecast
