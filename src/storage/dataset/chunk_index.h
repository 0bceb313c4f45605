#pragma once

#include "storage/common/frame_sink.h"
#include "storage/dataset/content_tree.h"

namespace treecast {

/// A kept version or an abandoned transfer.
struct BaseVersion {
  Path frame_file;
  Path content_directory;
};

/// Finds chunks by digest in other versions of a dataset, with 16 bytes of RAM for each distinct chunk.
class ChunkIndex final : public ChunkBase {
 public:
  /// Reads the versions' frame files, and skips what is damaged. Earlier versions are preferred.
  ChunkIndex(FileSystem& file_system, const std::vector<BaseVersion>& versions);

  std::optional<Location> find_chunk(const Digest& digest) const override;
  void read(Location location, MutableByteView output) const override;

 private:
  struct Entry {
    uint64_t key = 0;  ///< The digest's first bytes. After a collision, the chunk fails verification and is fetched.
    Location location = 0;  ///< The tree's index times kMaxContentSize, plus the content offset.

    auto operator<=>(const Entry&) const = default;
  };

  static std::optional<Location> find_key(std::span<const Entry> entries, uint64_t key);
  void add_version(FileSystem& file_system, const BaseVersion& version);

  std::vector<ContentTree> trees_;
  std::vector<Entry> entries_;  ///< Sorted.
};

}  // namespace treecast
