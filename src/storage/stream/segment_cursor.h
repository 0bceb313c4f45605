#pragma once

#include "storage/stream/spool_files.h"

namespace treecast {

/// Iterates over the frames of one segment file. Blocks and throws Error.
class SegmentCursor {
 public:
  /// Opens the segment that starts at `begin`, at the frame boundary `position`. Returns nullopt if it does not exist.
  static std::optional<SegmentCursor> open(const SpoolFiles& files, LogPosition begin, LogPosition position);

  /// Reads the header at the cursor's position. Returns nullopt if it is incomplete, malformed or for another position.
  std::optional<FrameHeader> read_header() const;
  /// Reads the whole frame into `frame`, and returns false if it is incomplete or a chunk lacks its digest.
  [[nodiscard]] bool read_frame(const FrameHeader& header, Bytes& frame) const;
  void advance_past(const FrameHeader& header) { position_ = get_end_position(header); }
  /// Advances past the frames that begin below `end`, up to an unreadable header. Returns the last one's header.
  std::optional<FrameHeader> advance_to(Offset end);

  /// Keeps the receiver from trimming this segment, and thus all later ones, for the lifetime of this object.
  /// Returns false if the segment is being deleted.
  [[nodiscard]] bool lock_segment() const;
  /// True if another object has called lock_segment(). Unlike an attempt to lock, it disturbs no reader.
  bool has_reader() const { return file_->has_record_lock(); }

  LogPosition get_begin() const { return begin_; }
  LogPosition get_position() const { return position_; }
  /// True if the open file was deleted or replaced.
  bool is_unlinked(const SpoolFiles& files) const;

 private:
  std::unique_ptr<File> file_;
  LogPosition begin_;
  LogPosition position_;
};

/// Returns the last readable header in the segments from `begin` on, synced or not.
std::optional<FrameHeader> find_last_header(const SpoolFiles& files, LogPosition begin);
/// Returns the first header whose frame ends at or above `end`, or nullopt if that frame is trimmed or unreadable.
std::optional<FrameHeader> find_header_before(const SpoolFiles& files, Offset end);

}  // namespace treecast
