#pragma once

// The messages of the records on a connection. The member that opens it requests, and the other end replies.

#include "wire/message.h"

namespace treecast {

/// The server applies `cancelled` first.
struct PullRequest {
  MemberIndex member = 0;
  RangeSet cancelled;
  RangeSet waiting;      ///< Served as soon as the server holds them.
  RangeSet immediate;    ///< Served, or refused at once.
  Offset reuse_end = 0;  ///< The server omits the skipped ranges above this offset, and sends the reuse map instead.
  uint32_t group_stripes = 0;  ///< Bit mask of the stripes whose bytes count as repairs.

  void visit_fields(auto& visit) { visit(member, cancelled, waiting, immediate, reuse_end, group_stripes); }
};

/// A record's payload lies within one block.
struct PullReply {
  Offset offset = 0;    ///< Of the payload.
  Offset held_end = 0;  ///< The server can serve the payload's stripe up to this offset.
  RangeSet refused;
  std::optional<Skip> skip;

  void visit_fields(auto& visit) { visit(offset, held_end, refused, skip); }
};

}  // namespace treecast
