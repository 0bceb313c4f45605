#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "storage/fs/pieces.h"

namespace treecast {

/// The partial pages at the ends of concurrent writes. Frames are not aligned, and a buffered write of a partial page
/// would wait for all direct writes to its file. So a write leaves its part of a shared page here, and the adjacent
/// write takes it and writes the whole page. Thread-safe. All offsets are content offsets.
class PageFragments {
 public:
  struct Fragment {
    uint64_t offset = 0;
    Bytes bytes;
  };

  /// Returns the fragment with exactly the range `complement`, which the caller must write and then pass to release().
  /// If there is none, stores a copy of `pieces`, which begin at `offset`, and returns nullptr.
  const Fragment* exchange(uint64_t offset, std::span<const ByteView> pieces, Range complement);
  /// Removes a fragment that exchange() returned, whether or not its write succeeded.
  void release(const Fragment& fragment);
  /// Waits for the release of the taken fragments in `range`, and removes and returns the others.
  std::vector<Fragment> extract_fragments(Range range);

 private:
  struct Entry {
    Fragment fragment;
    bool is_taken = false;
  };

  std::mutex mutex_;
  std::condition_variable release_condition_;
  std::map<uint64_t, Entry> entries_;  ///< By offset.
};

}  // namespace treecast
