#pragma once

// Datagrams by which a member learns what other nodes can supply. They also show that a node is alive.

#include "topology/plan.h"
#include "wire/data_packet.h"
#include "wire/time_account.h"

namespace treecast {

/// A member's first missing byte in one stripe of one of its cursors.
struct Need {
  uint32_t cursor_index = 0;
  Offset offset = 0;
  bool is_starved = false;  ///< No node has delivered it for seconds.
  bool is_overdue = false;

  void visit_fields(auto& visit) { visit(cursor_index, offset, is_starved, is_overdue); }
};

/// What a member receives from the group, in the stripes whose parent is the queried node. Bit masks of stripes.
struct GroupReport {
  uint32_t silent_stripes = 0;
  uint32_t direct_stripes = 0;    ///< From the queried node.
  uint32_t indirect_stripes = 0;  ///< From another source.

  bool operator==(const GroupReport&) const = default;
  void visit_fields(auto& visit) { visit(silent_stripes, direct_stripes, indirect_stripes); }
};

struct HoldingsQuery {
  uint64_t token = 0;
  Timestamp timestamp = 0;
  uint64_t revision = 0;    ///< Of the member's announcement.
  uint64_t roster_tag = 0;  ///< See TransferContext.
  std::vector<Need> needs;
  Offset reuse_end = 0;     ///< The member knows the skipped ranges below this offset.
  Offset received_end = 0;  ///< One past the highest offset that it holds.
  GroupReport group;

  void visit_fields(auto& visit) {
    visit(Fixed{token}, Fixed{timestamp}, revision, roster_tag, needs, reuse_end, received_end, group);
  }
};

/// Whether a node will get the bytes of a stripe that it lacks.
enum class Prospect : uint8_t {
  kNone,     ///< Its storage has failed, or it takes no further clients.
  kTrimmed,  ///< It has deleted them.
  kUnrouted,
  kRouted,
  kMaxValue = kRouted
};

/// Where a node fetches a stripe.
struct StripeRoute {
  Prospect prospect = Prospect::kNone;
  /// The median over the stripes of the node's first missing offset. kMaxOffset if it fetches nothing.
  Offset position = 0;
  bool is_backlogged = false;         ///< Its storage is slower than its network.
  std::optional<MemberIndex> parent;  ///< Where its requests wait.
  /// The nodes on the way to the sender at which an earlier member of the stripe's order waits, the farthest first.
  std::vector<uint64_t> detours;
  /// The node's first missing offset, if its own path is too slow for the stripe.
  std::optional<Offset> limited_offset;
  bool is_stalled = false;  ///< The node receives nothing of the stripe, and is going to replace its own parent.
  TimeCause cause = TimeCause::kStartup;  ///< What the node's requests wait for.

  void visit_fields(auto& visit) {
    visit(prospect, position, is_backlogged, parent, detours, limited_offset, is_stalled, cause);
  }
};

struct StripeHoldings {
  Need need;
  Offset held_end = 0;  ///< The node can serve the stripe from need.offset up to this offset.
  StripeRoute route;
  /// Members that already fetch the stripe from this node, and are nearer to the querying member than this node is.
  std::vector<uint64_t> importers;
  /// How far the node has served any *witness*: another member, on another host, that fetches the stripe from it.
  Offset served_end = 0;
  bool is_full = false;  ///< The node already serves more stripes to other hosts than its share.

  void visit_fields(auto& visit) { visit(need, held_end, route, importers, served_end, is_full); }
};

/// Answers a HoldingsQuery. Without a token, it tells the planned children that the node has begun to answer.
struct Holdings {
  uint64_t token = 0;
  Timestamp echoed_timestamp = 0;
  std::vector<StripeHoldings> stripes;

  void visit_fields(auto& visit) { visit(Fixed{token}, Fixed{echoed_timestamp}, stripes); }
};

}  // namespace treecast
