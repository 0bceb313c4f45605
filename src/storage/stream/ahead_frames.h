#pragma once

#include <map>
#include <mutex>

#include "base/range_set.h"
#include "storage/fs/file_system.h"

namespace treecast {

/// Holds a stream's live frames while earlier ones are missing, in unlinked files. The spool thus never has a hole that
/// readers, recovery or a take-over would have to know of. Functions block and throw Error. One thread makes the
/// changes; read() may run on others.
class AheadFrames {
 public:
  /// The stored frames span at most `max_span` bytes of the log.
  AheadFrames(FileSystem& file_system, Path temporary_path, uint64_t max_span);

  void write(Offset offset, std::span<const ByteView> pieces);
  /// Returns the ranges that are not stored.
  RangeSet read(Offset offset, MutableByteView output) const;
  void erase_below(Offset offset);

 private:
  FileSystem& file_system_;
  const Path temporary_path_;
  const uint64_t file_size_;

  mutable std::mutex mutex_;  ///< Guards the members below.
  RangeSet stored_;
  std::map<uint64_t, std::unique_ptr<File>> files_;  ///< File N holds the log from N * file_size_ on.
};

}  // namespace treecast
