#pragma once

#include <deque>

#include "storage/common/read_cache.h"

namespace treecast {

/// Copies the bytes that two ranges of a log have in common.
void copy_overlap(Offset input_offset, ByteView input, Offset output_offset, MutableByteView output);

/// A source's log bytes in RAM: the latest frames, in the buffers that they were produced in, and older bytes that are
/// loaded on demand. Used on the event loop only.
class SourceCache {
 public:
  /// Keeps the latest `frame_count` frames of `max_payload_size` at most.
  SourceCache(Executor& read_executor, uint32_t max_payload_size, size_t frame_count, ReadCache::Loader loader,
              ReadCache::ErrorHandler error_handler);

  /// Makes the log bytes at `offset`, which lie above those appended before, available. `loader` can read them too.
  void append(Offset offset, Bytes bytes);
  void append(Offset offset, SharedBytes memory);
  /// The owner also inserts stored bytes and erases trimmed ones.
  RangeSet& get_available() { return available_; }
  const RangeSet& get_available() const { return available_; }

  // These implement the LogReader functions of the same names.
  bool prefetch(Range range);
  void read(Offset offset, MutableByteView output) const;
  Payload share_payload(Range range) const;
  void set_cache_begin(Offset offset);

 private:
  struct Piece {
    Offset offset = 0;
    SharedBytes memory;

    Range get_range() const { return {offset, offset + memory.bytes.size()}; }
  };

  /// The shortest prefix of `range` after which all bytes are in latest_pieces_.
  Range get_old_part(Range range) const;

  const uint64_t max_payload_size_;
  const uint64_t latest_capacity_;
  RangeSet available_;
  std::deque<Piece> latest_pieces_;
  RangeSet latest_ranges_;  ///< Of latest_pieces_, which omit the bytes that a sender skips.
  uint64_t latest_size_ = 0;
  ReadCache read_cache_;
};

}  // namespace treecast
