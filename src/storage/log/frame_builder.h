#pragma once

#include "storage/log/frame.h"

namespace treecast {

constexpr size_t kMaxStreamChunkCount = 32;

/// A frame boundary.
struct LogPosition {
  Offset log_offset = 0;
  uint64_t content_offset = 0;

  auto operator<=>(const LogPosition&) const = default;
  void visit_fields(auto& visit) { visit(Fixed{log_offset}, Fixed{content_offset}); }
};

inline LogPosition get_begin_position(const FrameHeader& header) { return {header.log_offset, header.content_offset}; }
inline LogPosition get_end_position(const FrameHeader& header) {
  return {header.get_log_end(), header.get_content_end()};
}

/// Returns a lower bound on the content bytes below `log_offset`, which is at or above `begin`. Exact within a frame
/// that extends from `begin` to `end`.
constexpr uint64_t interpolate_content_offset(LogPosition begin, LogPosition end, Offset log_offset) {
  const uint64_t distance = Range{log_offset, end.log_offset}.size();
  return end.content_offset - std::min(distance, end.content_offset - begin.content_offset);
}

/// Builds the frames of the manifest, the trailer and a stream's content. Thread-safe.
struct FrameBuilder {
  TransferId transfer_id = 0;
  Signer signer;
  uint32_t max_payload_size = kMaxFramePayloadSize;
  uint64_t run_id = 0;  ///< For chained frames.

  /// Returns the log bytes that start at `position` and carry `payload`, which is a whole section unless `kind` is
  /// kContent. Advances `position` past them. If `checksum` is not null, the frames are chained to it, and extend it.
  Bytes build_frames(FrameKind kind, ByteView payload, LogPosition& position, Digest* checksum = nullptr) const;
  /// Returns only the header of one such frame. `is_last` tells whether `payload` is the last part of its section.
  Bytes build_header(FrameKind kind, ByteView payload, bool is_last, LogPosition& position, Digest* checksum) const;
  uint64_t get_max_chained_frame_size() const;
};

}  // namespace treecast
