#pragma once

#include <mutex>

#include "storage/common/local_content.h"
#include "storage/dataset/content_tree.h"

namespace treecast {

/// A kept version or an abandoned transfer.
struct BaseVersion {
  Path log_directory;
  Path content_directory;
};

/// Finds chunks by digest in other versions of a dataset.
class ChunkIndex final : public ChunkBase {
 public:
  /// A smaller frame file is scanned for each push.
  static constexpr uint64_t kMinStoredFrameFileSize = 4 * kMiB;

  /// Scans the frame files that have no stored index yet, and skips what is damaged. Earlier versions are preferred.
  ChunkIndex(FileSystem& file_system, const std::vector<BaseVersion>& versions,
             uint64_t min_stored_frame_file_size = kMinStoredFrameFileSize);
  ~ChunkIndex() override;

  ChunkLocations locate_chunks(const FrameHeader& header) const override;
  void read(ChunkLocation location, MutableByteView output) const override;

 private:
  class VersionIndex;

  std::vector<std::unique_ptr<VersionIndex>> versions_;  ///< By log index.
};

/// Finds chunks by digest in the beginning of a growing frame file. Indexes nothing until it is asked.
class OwnChunkIndex {
 public:
  explicit OwnChunkIndex(std::shared_ptr<File> frame_file);

  /// Searches at least the frames that precede `header`. Thread-safe.
  ChunkLocations locate_chunks(const FrameHeader& header);

 private:
  std::mutex mutex_;
  std::shared_ptr<File> frame_file_;
  ChunkLocator locator_;
  uint64_t indexed_size_ = 0;
};

}  // namespace treecast
