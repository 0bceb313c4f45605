#pragma once

#include "crypto/sha256.h"
#include "storage/log/manifest.h"

namespace treecast {

/// Computes the SHA-256 of each regular file from a dataset's content.
class FileHasher {
 public:
  explicit FileHasher(const Manifest& manifest) : manifest_(manifest) { update({}); }

  /// Takes the next bytes of the content.
  void update(ByteView content) {
    for (; entry_index_ < manifest_.entries.size(); ++entry_index_) {
      const ManifestEntry& entry = manifest_.entries[entry_index_];
      const size_t size = std::min<uint64_t>(content.size(), entry.get_content_end() - content_offset_);
      hash_.update(content.first(size));
      content = content.subspan(size);
      content_offset_ += size;
      if (content_offset_ < entry.get_content_end()) return;
      if (entry.type == EntryType::kFile) digests_.push_back(hash_.finish());
    }
  }

  /// Returns the digests in manifest order, after all of the content was passed to update().
  std::vector<Digest> take_digests() { return std::move(digests_); }

 private:
  const Manifest& manifest_;
  size_t entry_index_ = 0;
  uint64_t content_offset_ = 0;
  Sha256 hash_;
  std::vector<Digest> digests_;
};

}  // namespace treecast
