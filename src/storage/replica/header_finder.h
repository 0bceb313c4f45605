#pragma once

#include <set>

#include "storage/replica/frame_table.h"

namespace treecast {

struct HeaderCandidate {
  Offset offset = 0;
  Bytes bytes;
  std::optional<PendingFrame> frame;  ///< Unset if the header is malformed or its signature failed.

  Range get_range() const { return {offset, offset + bytes.size()}; }
};

/// Finds the headers of the frames that are neither pending nor verified. One certainly follows each verified header's
/// frame. Other offsets are hints, from the caller or from a scan behind a missing header; a false hint costs only
/// time.
class HeaderFinder {
 public:
  HeaderFinder(LogWindow& window, const FrameTable& frames, TransferKind kind)
      : window_(window), frames_(frames), kind_(kind) {}

  void add_boundary(Offset offset, bool is_certain);
  bool has_boundary(Offset offset) const { return boundaries_.contains(offset); }
  /// The bytes of `range` were received, loaded or skipped.
  void handle_new_bytes(Range range);
  /// Replaces the boundaries within the newly added `frame` by the one at its end.
  void handle_frame(const PendingFrame& frame);
  /// Forgets a hint. At a certain boundary, discards the header's suspect bytes and returns their source.
  std::optional<ByteSource> reject_candidate(const HeaderCandidate& candidate);

  /// True if take_candidates() may find a header within `range`.
  bool has_candidates(Range range) const;
  /// Follows the chains of resident headers, trusting their sizes before their signatures are checked. Each candidate
  /// must be passed to handle_frame() or reject_candidate() before the next call.
  std::vector<HeaderCandidate> take_candidates();
  /// The bytes that are known to belong to a header at `offset`.
  Range find_header_range(Offset offset) const;
  /// The lowest offset at or above `offset` that lies in a pending or verified frame.
  Offset find_unframed_end(Offset offset) const;

 private:
  /// Also discards the header's skipped bytes, which no look-up can find.
  void mark_ready(Offset boundary);
  /// Adds the candidates from `offset` on, and returns the offset at which the chain stops.
  Offset follow_chain(Offset offset, std::vector<HeaderCandidate>& candidates);
  /// Returns the first header within the resident `range` that names its own offset.
  std::optional<FrameHeader> scan_for_header(Range range) const;
  bool discard_frames_without_headers(Offset begin);

  LogWindow& window_;
  const FrameTable& frames_;
  TransferKind kind_;
  std::map<Offset, bool> boundaries_;  ///< The offsets at which a header is expected; true if it is certain.
  std::set<Offset> ready_;             ///< The boundaries that have new bytes.
  RangeSet unscanned_;                 ///< The scan cells that have new bytes.
};

}  // namespace treecast
