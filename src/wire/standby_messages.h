#pragma once

// Between a standby sender and the members. The messages belong to no transfer.

#include "crypto/mac.h"
#include "wire/announcement.h"

namespace treecast {

/// Asks a member which sender it follows, and requests, renews or returns its lease. See LeaseTable.
struct LeaderQuery {
  uint64_t token = 0;
  TransferKind kind = TransferKind::kDataset;
  std::string name;
  uint64_t candidate_id = 0;    ///< Random and nonzero. Identifies the standby.
  bool requests_lease = false;  ///< If false, the query returns a lease of `candidate_id`.
  bool needs_reply = true;
  uint8_t dscp = 0;            ///< For the reply.
  uint32_t sender_key_id = 0;  ///< A SenderKeyId, if the reply needs a MAC.

  void visit_fields(auto& visit) {
    visit(Fixed{token}, kind, name, Fixed{candidate_id}, requests_lease, needs_reply, dscp, Fixed{sender_key_id});
  }
};

struct LeaderReply {
  uint64_t token = 0;
  std::optional<Signed<Announcement>> announcement;  ///< The member's latest for the name.
  uint64_t lease_holder_id = 0;                      ///< Zero if the lease is free.
  uint64_t silence_ms = 0;  ///< Since the sender's tick last increased, or else since the member adopted its run.
  bool has_tick = false;    ///< The member has received a tick of that run since its own start.
  Offset durable_end = 0;
  std::optional<Mac> mac;

  void visit_fields(auto& visit) {
    visit(Fixed{token}, announcement, Fixed{lease_holder_id}, silence_ms, has_tick, durable_end, mac);
  }
};

}  // namespace treecast
