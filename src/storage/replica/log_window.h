#pragma once

#include <deque>

#include "storage/common/frame_sink.h"
#include "storage/fs/pieces.h"
#include "storage/replica/piece_map.h"

namespace treecast {

/// Where the bytes of a range came from.
enum class ByteSource : uint8_t { kNetwork, kDisk, kBase };

/// The state of every byte of a replica's log, and the bytes that are in RAM. Used on the event loop only.
///
///   missing --adopt_piece-----------------------------------------> resident --mark_verified--> verified
///   stored --reset--> absent --start_fill--> ... --finish_fill----> resident
///   missing --skip--> absent and skipped
///   resident or skipped --mark_taken--> taken by the ChunkReuser --mark_verified--> verified
///   taken --reject--> rejected --adopt_piece--> taken
///   any unverified state --drop or discard--> missing
class LogWindow {
 public:
  /// Forgets all bytes, and starts again from what a sink holds.
  void reset(const StoredLog& log);

  /// See Replica and LogReader.
  const RangeSet& get_received() const { return received_; }
  const RangeSet& get_available() const { return available_; }
  const RangeSet& get_stored() const { return stored_; }
  /// Stored bytes that this process has verified, trimmed bytes and taken frames: no other frame overlaps them.
  const RangeSet& get_verified() const { return verified_; }
  /// Received bytes that are not in RAM.
  const RangeSet& get_absent() const { return absent_; }
  /// Unverified bytes that come from the base.
  const RangeSet& get_skipped() const { return skipped_; }
  /// Unverified bytes that were not found locally. Further skips of them are ignored.
  const RangeSet& get_rejected() const { return rejected_; }
  /// The resident, unverified bytes of taken frames.
  const RangeSet& get_unwritten() const { return unwritten_; }
  /// The end of the contiguous bytes from `offset` on that are in RAM.
  Offset get_resident_end(Offset offset) const;
  bool is_resident(Range range) const { return get_resident_end(range.begin) >= range.end; }
  Range get_trimmed() const { return trimmed_; }
  /// See ReplicaStatus.
  Offset get_literal_end() const { return literal_end_; }
  uint64_t get_reused_byte_count() const { return reused_byte_count_; }

  /// See Replica.
  /// A piece without an owner is copied.
  uint64_t adopt_piece(Offset offset, const SharedBytes& piece);
  void skip(Range range);
  /// Copies resident bytes.
  void read(Offset offset, MutableByteView output) const;
  /// `range` is resident.
  Payload share_range(Range range) const { return pieces_.share_range(range); }

  /// False if loading local bytes at `offset` would take memory that the network's bytes need.
  bool may_fill(Offset offset) const;
  /// A job is loading the absent `range`.
  void start_fill(Range range);
  void finish_fill(Offset offset, SharedBytes bytes);
  void replace_with_skip(Range range);
  /// `frame` counts as stored from now on. Its resident bytes stay in RAM until they are verified or rejected.
  void mark_taken(Range frame);
  /// Makes a part of a taken frame missing.
  void reject(Range range);
  /// `range` is verified and the sink holds it.
  void mark_verified(Range range);
  void mark_trimmed(Range range);
  /// Makes `range` available without verification, if it is stored.
  void expose_stored(Range range) {
    if (stored_.contains(range)) available_.insert(range);
  }
  void mark_unavailable(Range range);
  /// Makes `range` unavailable until restore_unreadable().
  void mark_unreadable(Range range);
  void restore_unreadable();
  /// Makes the unverified `range` missing, so that the protocol fetches it.
  void drop(Range range);
  /// Like drop(), and ignores further skips of the bytes that were skipped.
  void discard(Range range);
  void discard_skipped_bytes(Range range) { discard_overlap(range, skipped_); }
  /// Discards the bytes that probably made `range` fail verification: the local ones if there are any, else all.
  ByteSource discard_suspect_bytes(Range range);

  void set_capacity(uint64_t size) { capacity_ = size; }
  /// True if the bytes that cannot be evicted take more than a quarter of the capacity.
  bool has_memory_pressure() const { return get_size() - cached_size_ > capacity_ / 4; }
  void set_cache_begin(Offset offset) { cache_begin_ = offset; }
  /// Evicts verified bytes that are unlikely to be requested, or exceed the cache's limit.
  void evict_cache(TimePoint now);
  bool has_resident_bytes() const { return get_size() > 0; }

 private:
  /// Verified bytes that are still in RAM.
  struct CachedRange {
    Range range;
    TimePoint time;
    uint64_t size = 0;
  };

  uint64_t get_size() const { return pieces_.get_size() + filling_.count_values(); }
  /// Evicts cached bytes until `size` more fit the capacity. Returns false if they do not.
  bool reclaim_memory(uint64_t size);
  /// The resident bytes that take a part of the protocol's window.
  uint64_t count_unstored_bytes() const;
  void evict_oldest_range();
  /// Returns true if `range` overlaps `set`.
  bool discard_overlap(Range range, const RangeSet& set);

  PieceMap pieces_;
  std::deque<CachedRange> cache_;  ///< The oldest first.
  uint64_t cached_size_ = 0;
  RangeSet received_;
  RangeSet available_;
  RangeSet unreadable_;  ///< Would be available, had a read not failed.
  RangeSet absent_;
  RangeSet filling_;  ///< Absent bytes that a job is loading.
  RangeSet stored_;
  RangeSet verified_;
  RangeSet skipped_;
  RangeSet rejected_;
  RangeSet unwritten_;
  Range trimmed_;
  uint64_t capacity_ = Replica::kDefaultBufferCapacity;
  TimePoint eviction_time_;  ///< Of the last evict_cache().
  Offset cache_begin_ = 0;
  Offset literal_end_ = 0;
  uint64_t reused_byte_count_ = 0;
};

}  // namespace treecast
