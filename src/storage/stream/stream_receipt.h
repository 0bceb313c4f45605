#pragma once

#include "storage/stream/spool_files.h"

namespace treecast {

/// What the job gate knows of a receiver's copy of one stream, in content offsets.
struct StreamReceipt {
  uint64_t released_offset = 0;  ///< Each byte below it is released and, unless `gap` has it, stored durably or read.
  bool has_ended = false;        ///< The sender has concluded the stream at released_offset.
  /// From the first to the last byte that a late join skipped, or that was deleted unread. It is never filled.
  Range gap;
  bool has_lost_segment = false;  ///< A missing or truncated file has lowered released_offset.

  bool has_gap_below(uint64_t offset) const { return !gap.empty() && gap.begin < offset; }
  bool covers(uint64_t offset) const { return offset <= released_offset && !has_gap_below(offset); }
  bool operator==(const StreamReceipt&) const = default;
  void visit_fields(auto& visit) { visit(released_offset, has_ended, gap); }
};

/// Works in any process, also after the spool was deleted. Examines the segment files only if the records cover
/// `checked_offset`, and only those below it. Blocks and throws Error.
StreamReceipt load_stream_receipt(const SpoolFiles& files, std::optional<uint64_t> checked_offset);

/// Moves the receipt of a replaced stream to the history, and deletes the rest of its spool. `lost` are its unread
/// content offsets. Blocks and throws Error.
void remove_replaced_spool(const SpoolFiles& files, Range lost);

}  // namespace treecast
