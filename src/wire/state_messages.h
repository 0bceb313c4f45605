#pragma once

// The messages about a DesiredState. They belong to no transfer.

#include "wire/desired_state.h"
#include "wire/name_hash.h"
#include "wire/summary.h"

namespace treecast {

/// "My record has this digest." The recipient fetches the record unless it has merged it before.
struct StateOffer {
  TransferKind kind = TransferKind::kDataset;
  std::string name;
  ObjectReference state;
  bool is_reply = false;
  uint8_t dscp = 0;
  bool needs_reply = false;     ///< The recipient replies even if its record is the same, or empty.
  bool is_unconfirmed = false;  ///< See Vote.
  uint64_t token = 0;  ///< Random if `needs_reply`. The reply repeats it, which tells it from a replayed offer.

  void visit_fields(auto& visit) {
    visit(kind, name, state, is_reply, dscp, needs_reply, is_unconfirmed, Fixed{token});
  }
};

/// What each query of a majority read names. Member indexes, also Message::origin, refer to `roster`.
struct ReadScope {
  TransferKind kind = TransferKind::kDataset;
  std::string name;
  ObjectReference roster;
  MemberIndex recipient = 0;
  uint8_t dscp = 0;

  void visit_fields(auto& visit) { visit(kind, name, roster, recipient, dscp); }
};

/// Two objects that the origin of a reply supplies. Together, they have every entry that it has read.
struct ReadResult {
  ObjectReference state;       ///< Its record.
  ObjectReference unverified;  ///< A DesiredState with the entries that its keys do not verify.

  void visit_fields(auto& visit) { visit(state, unverified); }
};

/// Asks a member to read the records of `block`, a range of the roster that contains it.
struct BlockQuery {
  ReadScope scope;
  uint64_t token = 0;  ///< Random, and the same throughout the tree of one read.
  Range block;
  uint64_t round = 0;  ///< Increases with each retransmission at the root. A member forwards each round once.

  void visit_fields(auto& visit) { visit(scope, Fixed{token}, block, round); }
};

/// "`result` has the entries that `members` held after they had received `token`." Each reply is true by itself.
struct BlockReply {
  uint64_t token = 0;
  Range block;
  RangeSet members;
  ReadResult result;
  bool is_unconfirmed = false;  ///< Applies to all of `members`. See Vote.
  bool is_relay = false;        ///< The origin forwards the query to the rest of `block`.

  void visit_fields(auto& visit) { visit(Fixed{token}, block, members, result, is_unconfirmed, is_relay); }
};

/// Asks a member with a lower index for the result of a majority read that begins after this query's arrival.
struct MajorityQuery {
  ReadScope scope;
  uint64_t token = 0;
  bool counts_unconfirmed = false;  ///< Members that may have lost their record count towards the majority.

  void visit_fields(auto& visit) { visit(scope, Fixed{token}, counts_unconfirmed); }
};

struct MajorityReply {
  uint64_t token = 0;
  std::optional<ReadResult> result;  ///< Unset while the read for `token` continues.
  bool should_lead = false;          ///< The origin's read is stalled, so the recipient tries one of its own.

  void visit_fields(auto& visit) { visit(Fixed{token}, result, should_lead); }
};

/// Sender to a member.
struct ClockQuery {
  uint64_t token = 0;
  uint8_t dscp = 0;  ///< For the reply.

  void visit_fields(auto& visit) { visit(Fixed{token}, dscp); }
};

struct ClockReply {
  uint64_t token = 0;
  uint64_t wall_time_us = 0;  ///< Since the Unix epoch.

  void visit_fields(auto& visit) { visit(Fixed{token}, wall_time_us); }
};

/// Sender to a member. Asks whether its key file excludes `name` from the scope of `signing_key`.
struct ScopeQuery {
  uint64_t token = 0;
  std::string name;
  PublicKey signing_key{};
  uint8_t dscp = 0;  ///< For the reply.

  void visit_fields(auto& visit) { visit(Fixed{token}, name, signing_key, dscp); }
};

struct ScopeReply {
  uint64_t token = 0;
  bool is_out_of_scope = false;

  void visit_fields(auto& visit) { visit(Fixed{token}, is_out_of_scope); }
};

/// Sender to a member whose vote no report carries.
struct VoteRequest {
  uint64_t token = 0;
  TransferKind kind = TransferKind::kDataset;
  std::string name;
  std::string label;  ///< May be empty.
  NameHash recipient_name;
  uint8_t dscp = 0;            ///< For the reply.
  PublicKey signing_key{};     ///< A member does not vote on a name outside this key's scope.
  uint32_t sender_key_id = 0;  ///< A SenderKeyId, if the reply needs a MAC.

  void visit_fields(auto& visit) {
    visit(Fixed{token}, kind, name, label, recipient_name, dscp, signing_key, Fixed{sender_key_id});
  }
};

struct VoteReply {
  uint64_t token = 0;
  std::optional<Vote> vote;    ///< Without members. Unset if the member has another name, or refuses the key.
  std::optional<Fault> fault;  ///< Why `vote` is unset, or why the member cannot apply or store its record.
  bool is_current = false;     ///< The label is that of the member's current version.
  bool has_dataset = false;
  /// For a request without a label: the member's latest announcement, if its record lacks it.
  std::optional<Signed<Announcement>> unfinished;
  uint64_t version_generation = 0;  ///< The highest of the member's versions, whichever key has signed them.
  /// The fleet's version, if its key is no longer trusted, so that the member's record omits it.
  std::string earlier_fleet_label;
  uint64_t earlier_fleet_generation = 0;
  std::optional<Mac> mac;

  void visit_fields(auto& visit) {
    visit(Fixed{token}, vote, fault, is_current, has_dataset, unfinished, version_generation, earlier_fleet_label,
          earlier_fleet_generation, mac);
  }
};

/// Sender to a member. Asks for one retirement that `signing_key` has not signed, and that no version has followed.
struct RetirementQuery {
  uint64_t token = 0;
  PublicKey signing_key{};
  std::string previous_slot_name;  ///< The reply has the first retirement with a greater slot name.
  uint8_t dscp = 0;

  void visit_fields(auto& visit) { visit(Fixed{token}, signing_key, previous_slot_name, dscp); }
};

struct RetirementReply {
  uint64_t token = 0;
  std::optional<Signed<Decision>> retirement;

  void visit_fields(auto& visit) { visit(Fixed{token}, retirement); }
};

}  // namespace treecast
