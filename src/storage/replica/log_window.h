#pragma once

#include "storage/common/frame_sink.h"
#include "storage/replica/block_buffer.h"

namespace treecast {

/// Where the bytes of a range came from.
enum class ByteSource : uint8_t { kNetwork, kDisk, kBase };

/// The state of every byte of a replica's log, and the RAM that holds some of them. Used on the event loop only.
///
///   missing --write--------------------------------------> resident --mark_verified--> verified
///   missing --skip--> unresolved --mark_resolved--> ... --mark_resident--> resident
///   unresolved or resident --mark_seeded--> ... --mark_verified--> verified
///   reset ----------> unloaded ----mark_loading---> ... --mark_resident--> resident
///   any unverified state --drop or discard--> missing
class LogWindow {
 public:
  /// Forgets everything, and starts again from what a sink holds.
  void reset(const StoredLog& log);

  /// See Replica and LogReader.
  const RangeSet& get_received() const { return received_; }
  const RangeSet& get_available() const { return available_; }
  /// Bytes in RAM, from any source.
  const RangeSet& get_resident() const { return resident_; }
  /// Bytes that the sink holds, re-verified or not, and trimmed bytes.
  const RangeSet& get_stored() const { return stored_; }
  /// Stored bytes that this process has verified, and trimmed bytes.
  const RangeSet& get_verified() const { return verified_; }
  /// Stored bytes that nobody has started to load for re-verification.
  const RangeSet& get_unloaded() const { return unloaded_; }
  /// Skipped bytes that nobody has looked up in the base.
  const RangeSet& get_unresolved() const { return unresolved_; }
  Range get_trimmed() const { return trimmed_; }
  /// See ReplicaStatus.
  Offset get_literal_end() const { return literal_end_; }
  uint64_t get_reused_byte_count() const { return reused_byte_count_; }

  /// See Replica.
  uint64_t write(Range range, ByteView payload);
  void skip(Range range);
  /// Copies resident bytes.
  void read(Offset offset, MutableByteView output) const { buffer_.read(offset, output); }
  PinnedRange pin_range(Range range) const { return buffer_.pin_range(range); }
  PinnedRange allocate_range(Range range) { return buffer_.allocate_range(range); }

  void mark_loading(Range range) { unloaded_.erase(range); }
  void mark_resolved(Range range) { unresolved_.erase(range); }
  /// Reverts mark_resolved() for the bytes of `range` that are not resident.
  void mark_unresolved(Range range);
  /// A job has filled the pinned memory of `range`.
  void mark_resident(Range range) { resident_.insert(range); }
  /// The disk holds the right bytes for the received `range`, so those in RAM will not be verified.
  void mark_seeded(Range range);
  /// `range` is verified and the sink holds it.
  void mark_verified(Range range);
  void mark_trimmed(Range range);
  void mark_unavailable(Range range);
  /// Makes `range` unavailable until restore_unreadable().
  void mark_unreadable(Range range);
  void restore_unreadable();
  /// Makes `range` missing, so that the protocol fetches it. No job may be using its memory.
  void drop(Range range);
  /// Like drop(), and ignores further skips of the bytes that were skipped.
  void discard(Range range);
  /// Discards the bytes that probably made `range` fail verification: the local ones if there are any, else all.
  ByteSource discard_suspect_bytes(Range range);

  void set_cache_begin(Offset offset) { cache_begin_ = offset; }
  /// Evicts verified bytes that are unlikely to be requested, or exceed the cache's limit.
  void evict_cache(TimePoint now);
  /// Call periodically. Returns false once no memory is left to free.
  bool free_idle_memory(TimePoint now);

 private:
  /// See BlockBuffer::evict_blocks() for `sparse_end`.
  void evict_blocks(TimePoint now, Offset sparse_end);
  /// Returns true if `range` overlaps `set`.
  bool discard_overlap(Range range, const RangeSet& set);

  BlockBuffer buffer_;
  RangeSet received_;
  RangeSet available_;
  RangeSet unreadable_;  ///< Would be available, had a read not failed.
  RangeSet resident_;
  RangeSet stored_;
  RangeSet unloaded_;
  RangeSet verified_;
  RangeSet skipped_;  ///< Unverified bytes that come from the base.
  RangeSet unresolved_;
  RangeSet rejected_;  ///< Unverified bytes that the base could not supply. Further skips of them are ignored.
  Range trimmed_;
  Offset cache_begin_ = 0;
  Offset literal_end_ = 0;
  uint64_t reused_byte_count_ = 0;
};

}  // namespace treecast
