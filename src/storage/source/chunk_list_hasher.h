#pragma once

#include "crypto/sha256.h"
#include "storage/source/content_block.h"

namespace treecast {

/// Computes the SHA-256 of each large file's chunk digests, which identifies the file's content.
class ChunkListHasher {
 public:
  ChunkListHasher(const Manifest& manifest, uint64_t min_file_size)
      : manifest_(manifest), min_file_size_(min_file_size) {}

  /// Takes the next chunks of the content, and returns the results for the files that they complete.
  std::vector<EntryDigest> add_chunks(std::span<const Chunk> chunks) {
    std::vector<EntryDigest> results;
    for (const Chunk& chunk : chunks) {
      if (content_offset_ >= manifest_.get_content_size()) break;
      while (manifest_.entries[entry_index_].get_content_end() <= content_offset_) ++entry_index_;
      const ManifestEntry& entry = manifest_.entries[entry_index_];
      content_offset_ += chunk.size;
      if (entry.size < min_file_size_) continue;
      hash_.update(chunk.digest);
      if (content_offset_ >= entry.get_content_end()) results.push_back({entry_index_, hash_.finish()});
    }
    return results;
  }

 private:
  const Manifest& manifest_;
  uint64_t min_file_size_;
  uint64_t content_offset_ = 0;
  size_t entry_index_ = 0;  ///< Of the latest chunk.
  Sha256 hash_;
};

}  // namespace treecast
