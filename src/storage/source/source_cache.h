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

  /// Makes the log bytes at `offset`, which follow those appended before, available. `loader` can read them too.
  void append(Offset offset, Bytes bytes);
  /// The owner also inserts stored bytes and erases trimmed ones.
  RangeSet& get_available() { return available_; }
  const RangeSet& get_available() const { return available_; }

  // These implement the LogReader functions of the same names.
  bool prefetch(Range range);
  void read(Offset offset, MutableByteView output) const;
  void set_cache_begin(Offset offset);

  /// Returns an evicted buffer for reuse, which avoids its page faults, or an empty one.
  Bytes take_spare_buffer();

 private:
  struct Buffer {
    Offset offset = 0;
    Bytes bytes;

    Offset get_end() const { return offset + bytes.size(); }
  };

  void recycle_buffer(Bytes buffer);
  /// The part of `range` that precedes the latest frames.
  Range get_old_part(Range range) const;

  const uint64_t max_payload_size_;
  RangeSet available_;
  std::deque<Buffer> latest_buffers_;
  std::vector<Bytes> spare_buffers_;
  ReadCache read_cache_;
};

}  // namespace treecast
