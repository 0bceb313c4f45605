#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "storage/stream/spool_files.h"

namespace treecast {

/// Calls File::write_uncached() with a buffer from the pool.
void write_uncached(File& file, uint64_t offset, std::span<const ByteView> pieces);

/// A stream's log on disk, at the sender or a receiver: segment files of whole frames.
///
/// Functions block and throw Error. One thread makes the changes; sync(), read() and verify_segment() may run on
/// others.
class Spool {
 public:
  enum class WriteMode : uint8_t {
    kCached,
    kUncached,  ///< See File::write_uncached().
  };

  /// `capacity` is the size that the owner keeps the spool within, and determines the size of the segments.
  /// A sender sets `has_durable_synced_end`, or after a power loss a damaged frame could pass for a torn one.
  Spool(SpoolFiles files, Offset log_begin, Verifier verifier, uint64_t capacity, bool has_durable_synced_end = false);

  /// Loads the stored state, drops a torn tail and makes the rest durable. Call it first; it may be called again.
  void recover();
  using FrameVisitor = std::function<void(const FrameHeader& header, ByteView frame)>;
  /// Passes the frames from `position` on to `visit`, up to the first missing or invalid one, and returns its position.
  LogPosition verify_frames(LogPosition position, const FrameVisitor& visit, Offset end = kMaxOffset) const;
  /// Returns the position of the frame boundary `offset`, limited to the retained, synced frames.
  LogPosition find_position(Offset offset) const;
  /// Returns the last, unverified header, also if a damaged one precedes it.
  std::optional<FrameHeader> find_last_frame() const;
  /// Returns the valid prefix of the segment that contains `offset`, without the frames below `min_begin`.
  Range verify_segment(Offset offset, LogPosition min_begin) const;
  /// Returns the checksum of the frames below the frame boundary `end`, or nullopt if damage makes it unreadable.
  std::optional<Digest> load_checksum(Offset end) const;

  /// True if a reader is in one of the last two segments, and will therefore soon read new frames.
  bool has_live_reader() const;

  /// True if a frame at `offset` belongs to a later segment than the one at `earlier_offset`, with no boundary between.
  bool is_segment_boundary(Offset earlier_offset, Offset offset) const;
  bool needs_segment(LogPosition position) const;
  /// Starts a new segment if the frame at `position` needs one, which lets the previous one be trimmed.
  void prepare_segment(LogPosition position);
  /// Appends the frames that start at `position`, or overwrites damaged ones.
  void write(LogPosition position, std::span<const ByteView> pieces, WriteMode mode = WriteMode::kCached);
  /// Appends the synced file at `path`, which holds the frames from `begin` to `end`, as a new segment.
  void adopt_segment(const Path& path, LogPosition begin, Offset end);
  /// Makes the written frames durable. `end` is at or below the end of those written before the call.
  void sync(LogPosition end);
  /// Returns the ranges that are not stored.
  RangeSet read(Offset offset, MutableByteView output, OpenMode mode = OpenMode::kRead) const;
  /// Drops all but the newest synced bytes from the page cache.
  void evict_cache();

  /// The offset becomes durable with the next checkpoint.
  void raise_release_offset(Offset offset);
  /// Adds content offsets to the gap, which becomes durable with the next checkpoint.
  void extend_gap(Range lost);
  /// Saves a checkpoint, and deletes the segments that end at or below `offset`, except the last.
  /// The frames below `offset` are synced.
  void trim(Offset offset);
  /// Durably drops everything from the damaged frame at `position` on.
  void drop_damaged_tail(LogPosition position);
  /// Durably continues the log at the frame with this header, and detaches the segments before it. The gap begins
  /// at the content offset `gap_begin`.
  void skip_to(const FrameHeader& header, uint64_t gap_begin);

  const SpoolFiles& get_files() const { return files_; }
  SpoolCheckpoint get_checkpoint() const;
  Offset get_log_begin() const { return log_begin_; }
  Range get_trimmed() const { return {0, get_checkpoint().retained_begin.log_offset}; }
  Offset get_end() const { return end_; }
  uint64_t get_segment_size() const { return segment_size_; }
  /// The first positions of the segments.
  const std::deque<LogPosition>& get_segments() const { return segments_; }
  /// The first position of the segment for `offset`, and the offset at which the next one starts. Thread-safe.
  std::pair<LogPosition, Offset> find_segment(Offset offset) const;

 private:
  void evict_unsynced_segments() const;
  std::optional<Digest> load_checksum_before(LogPosition segment) const;
  void write_pieces(Offset offset, std::span<const ByteView> pieces, WriteMode mode);
  void truncate(Offset end);

  const SpoolFiles files_;
  FileSystem& file_system_;
  const Offset log_begin_;
  const Verifier verifier_;
  const uint64_t segment_size_;
  const bool has_durable_synced_end_;
  Offset end_ = 0;
  Offset evicted_end_ = 0;
  std::shared_ptr<File> open_file_;
  LogPosition open_segment_;

  mutable std::mutex mutex_;  ///< Guards the members below, and is never held during I/O.
  SpoolCheckpoint checkpoint_;
  std::deque<LogPosition> segments_;
  std::vector<std::shared_ptr<File>> unsynced_files_;
};

}  // namespace treecast
