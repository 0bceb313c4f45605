#pragma once

// Direct queries about a node's copy of a stream, for late joins, take-overs and fork checks.

#include "crypto/mac.h"
#include "wire/announcement.h"

namespace treecast {

/// What a node stores of a stream. Each offset is a frame boundary. Unsigned, so it only says where to look for frames.
struct LogExtent {
  Range retained;
  Offset last_frame_offset = 0;
  Offset release_offset = 0;
  Offset entry_offset = 0;  ///< Where a late member can join; see ExtentQuery::entry_margin.
  bool is_damaged = false;  ///< The node may be unable to serve all of `retained`.
  /// The node has not reached a sender's release point since it created its spool, so it may lack confirmed bytes.
  bool is_catching_up = false;
  uint64_t last_run_id = 0;  ///< Of the frame at last_frame_offset, or 0 if unknown.

  void visit_fields(auto& visit) {
    visit(retained, last_frame_offset, release_offset, entry_offset, is_damaged, is_catching_up, last_run_id);
  }
};

/// "The sender no longer keeps the log below `offset`." A member skips bytes only on this evidence, or on a verdict.
struct ReleasePoint {
  static constexpr std::string_view kSignatureContext = "treecast release point 2";

  TransferId transfer_id = 0;
  Offset offset = 0;

  void visit_fields(auto& visit) { visit(Fixed{transfer_id}, offset); }
};

/// The sender's position in a stream, in content offsets.
struct StreamState {
  uint64_t input_offset = 0;  ///< The end of the input that the sender has accepted.
  uint64_t released_offset = 0;
  /// Of the frame that ends at released_offset, or 0 if unknown. A log whose last frame has this run id agrees with the
  /// sender's below released_offset, because the frames of one run are on one branch.
  uint64_t released_run_id = 0;

  void visit_fields(auto& visit) { visit(input_offset, released_offset, Fixed{released_run_id}); }
};

/// What a member's disk says about the stream of a querying sender, whichever key has signed it. Unsigned.
struct SpoolSummary {
  bool is_informed = false;  ///< The disk remembers a stream of this name, and is not catching up.
  bool is_replaced = false;  ///< The member has had the stream, and now follows another.
  Offset synced_end = 0;
  uint64_t last_run_id = 0;
  NameReuse name_reuse = NameReuse::kNone;
  uint64_t synced_run_id = 0;  ///< Of the frame that ends at synced_end, or 0 if unknown.

  void visit_fields(auto& visit) {
    visit(is_informed, is_replaced, synced_end, last_run_id, name_reuse, synced_run_id);
  }
};

struct ExtentQuery {
  uint64_t token = 0;
  /// If set, the query is for the member's current stream of this name, whatever its transfer id.
  std::string stream_name;
  /// The entry offset should be this far above the oldest retained byte, but not above the release point.
  uint64_t entry_margin = 0;
  std::optional<Signed<Announcement>> fence;  ///< The member adopts it before it answers.
  /// If set, the member answers from its disk, with a SpoolSummary of this stream and its stored announcement.
  std::optional<TransferIdentity> transfer;
  uint32_t sender_key_id = 0;  ///< A SenderKeyId, if the reply needs a MAC.

  void visit_fields(auto& visit) {
    visit(Fixed{token}, stream_name, entry_margin, fence, transfer, Fixed{sender_key_id});
  }
};

struct ExtentReply {
  uint64_t token = 0;
  std::optional<LogExtent> extent;                   ///< Unset while the member opens or, if fenced, verifies its copy.
  std::optional<Signed<Announcement>> announcement;  ///< For a query by name.
  std::optional<Signed<ReleasePoint>> release_point;  ///< From the sender.
  bool has_failed = false;                            ///< The member cannot open or read its copy, so it has no extent.
  std::optional<SpoolSummary> spool;                  ///< See ExtentQuery::transfer.
  std::optional<Mac> mac;

  void visit_fields(auto& visit) { visit(Fixed{token}, extent, announcement, release_point, has_failed, spool, mac); }
};

/// No frame header of a stream is longer.
constexpr uint64_t kMaxStreamHeaderSize = 1280;

}  // namespace treecast
