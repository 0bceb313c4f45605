#pragma once

#include "storage/fs/file_system.h"
#include "storage/log/frame.h"

namespace treecast {

/// The chunks of earlier transfers, at 8 bytes each. A match is a hint: receivers compare whole digests, and fetch a
/// chunk that they do not find.
class ReuseIndex {
 public:
  /// Each of `header_paths` holds consecutive frame headers, and may be missing or damaged. Blocks.
  ReuseIndex(FileSystem& file_system, const std::vector<Path>& header_paths);

  /// Returns the log ranges of the frame's chunks that are in the index.
  RangeSet find_reusable(const FrameHeader& header) const;

 private:
  std::vector<uint64_t> digest_prefixes_;  ///< Sorted.
};

}  // namespace treecast
