#pragma once

#include <deque>

#include "storage/common/read_cache.h"

namespace treecast {

/// Copies the bytes that two ranges of a log have in common.
void copy_overlap(Offset input_offset, ByteView input, Offset output_offset, MutableByteView output);

/// A source's log bytes in RAM: the latest frames, in the buffers that they were produced in, and older bytes that are
/// loaded on demand. Its size is a fixed multiple of `max_payload_size`. Used on the event loop only.
class SourceCache {
 public:
  SourceCache(Executor& read_executor, uint32_t max_payload_size, ReadCache::Loader loader,
              ReadCache::ErrorHandler error_handler);

  /// Makes the log bytes at `offset`, which lie above those appended before, available. `loader` can read them too.
  void append(Offset offset, Bytes bytes);
  /// The same for `bytes` that stay valid as long as `buffer` exists.
  void append(Offset offset, ByteView bytes, std::shared_ptr<const void> buffer);
  /// The owner also inserts stored bytes and erases trimmed ones.
  RangeSet& get_available() { return available_; }
  const RangeSet& get_available() const { return available_; }

  // These implement the LogReader functions of the same names.
  bool prefetch(Range range);
  void read(Offset offset, MutableByteView output) const;
  void set_cache_begin(Offset offset);

 private:
  struct Buffer {
    Offset offset = 0;
    ByteView bytes;
    std::shared_ptr<const void> memory;

    Offset get_end() const { return offset + bytes.size(); }
  };

  /// The shortest prefix of `range` after which all bytes are in latest_buffers_.
  Range get_old_part(Range range) const;

  const uint64_t max_payload_size_;
  RangeSet available_;
  std::deque<Buffer> latest_buffers_;
  RangeSet latest_ranges_;  ///< Of latest_buffers_, which omit the bytes that a sender skips.
  uint64_t latest_size_ = 0;
  ReadCache read_cache_;
};

}  // namespace treecast
