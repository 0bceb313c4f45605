#pragma once

// Control messages. Each is one datagram, in the encoding of base/tagged_codec.h.

#include <variant>

#include "wire/announcement.h"
#include "wire/budget_messages.h"
#include "wire/capabilities.h"
#include "wire/connection_signal.h"
#include "wire/data_packet.h"
#include "wire/doctor_messages.h"
#include "wire/group_key.h"
#include "wire/history_messages.h"
#include "wire/holdings.h"
#include "wire/name_hash.h"
#include "wire/object_messages.h"
#include "wire/standby_messages.h"
#include "wire/state_messages.h"
#include "wire/stream_messages.h"
#include "wire/summary.h"

namespace treecast {

/// A random value that ties a reply to its request, so that a replayed message has no effect.
using Token = uint64_t;

/// Invites a roster member to a transfer, or gives it a newer announcement.
struct Offer {
  Signed<Announcement> announcement;
  MemberIndex recipient = 0;
  NameHash recipient_name;
  bool is_unreported = false;  ///< Set by the sender if no recent report has named the recipient.
  uint64_t sender_tick = 0;    ///< The latest that the origin knows.

  void visit_fields(auto& visit) { visit(announcement, recipient, recipient_name, is_unreported, sender_tick); }
};

/// Answers an offer for another name, one that a later generation has fenced, or one outside its key's scope.
struct Refusal {
  uint64_t offered_generation = 0;
  std::optional<Signed<Announcement>> held;  ///< The announcement that fences the offered one.
  std::string actual_name;
  bool is_revoked = false;  ///< The record has a revocation of the offered label.
  bool is_out_of_scope = false;
  bool lacks_host_key = false;  ///< The member's identity is not the one in its roster row.

  void visit_fields(auto& visit) {
    visit(offered_generation, held, actual_name, is_revoked, is_out_of_scope, lacks_host_key);
  }
};

/// The stripe whose tree the reports follow.
constexpr StripeIndex kReportStripe = 0;

/// Asks a candidate parent in the report tree for a heartbeat, without binding to it.
struct Probe {
  Token child_token = 0;
  bool is_starved = false;  ///< See Request.

  void visit_fields(auto& visit) { visit(Fixed{child_token}, is_starved); }
};

/// What a member receives from the group, for one stripe.
enum class GroupReception : uint8_t { kUnknown, kSilent, kFromParent, kFromOther, kMaxValue = kFromOther };

/// Child to parent in the report tree: creates or renews a binding.
struct Request {
  Token child_token = 0;
  Token parent_token = 0;  ///< Zero until the first heartbeat.
  uint64_t revision = 0;   ///< Of the child's announcement.
  Timestamp timestamp = 0;
  Timestamp echoed_timestamp = 0;  ///< Of the latest heartbeat on this binding.
  uint32_t packet_size = 0;        ///< The largest IP packet that arrived on this binding.
  Offset received_end = 0;         ///< One past the highest log offset that the child holds.
  Offset reuse_end = 0;            ///< The child knows the skipped ranges below this log offset.
  bool is_group_policed = false;   ///< The group loses far more packets than unicast does.
  bool is_starved = false;         ///< The child has found no path to the sender, so it may exceed the adoption limit.
  /// Nonzero if the announcement's roster lacks the child. Member indexes then refer to the recorded roster with this
  /// ObjectReference::get_tag().
  uint64_t roster_tag = 0;
  uint64_t query_time_us = 0;  ///< In a stream, the child's clock. See QueryEcho.
  CapabilitySet capabilities;

  void visit_fields(auto& visit) {
    visit(Fixed{child_token}, Fixed{parent_token}, revision, Fixed{timestamp}, Fixed{echoed_timestamp}, packet_size,
          received_end, reuse_end, is_group_policed, is_starved, roster_tag, query_time_us, capabilities);
  }
};

/// The sender's state, passed down the report tree.
struct SenderState {
  uint64_t generation = 0;
  uint64_t tick = 0;  ///< Increases while the sender runs. A constant tick shows that a head is cut off upward.
  uint64_t epoch = 0;
  Offset sent_end = 0;
  Offset release_offset = 0;
  Rate rate;
  bool is_group_suspended = false;  ///< Members leave the group and receive by relay.
  Offset frame_begin = 0;  ///< A frame boundary near sent_end, at which a late member can take up the live data.
  Offset reuse_end = 0;    ///< The end of the last range that the sender has decided to skip.
  StreamState stream;
  std::optional<TimeCause> limit;  ///< Why the sender sends no faster. Unset once it has sent the whole log.

  void visit_fields(auto& visit) {
    visit(generation, tick, epoch, sent_end, release_offset, rate, is_group_suspended, frame_begin, reuse_end, stream,
          limit);
  }
};

/// What a node can do for a child in the report tree.
struct HeadState {
  bool is_attached = false;  ///< The node's reports have a working path to the sender.
  bool is_ejected = false;   ///< The node is ejected, and still needs data.

  void visit_fields(auto& visit) { visit(is_attached, is_ejected); }
};

/// Parent to child: answers a request or a probe.
struct Heartbeat {
  Token child_token = 0;
  Token parent_token = 0;
  bool is_accepting = false;  ///< False if the node refuses the child.
  Timestamp timestamp = 0;
  /// The latest request's timestamp plus the time since its arrival: the child's clock, one round trip ago.
  Timestamp echoed_timestamp = 0;
  HeadState head;
  SenderState sender;
  /// The sender has stated `sender.stream` after the child sent the request with this query_time_us. Zero for none.
  uint64_t answered_query_time_us = 0;

  /// False for a refusal and for the answer to a probe, which have no timestamps.
  bool is_bound() const { return parent_token != 0; }
  void visit_fields(auto& visit) {
    visit(Fixed{child_token}, Fixed{parent_token}, is_accepting, Fixed{timestamp}, Fixed{echoed_timestamp}, head,
          sender, answered_query_time_us);
  }
};

/// Parent to child: a datagram padded to an IP packet of `packet_size` bytes.
struct MtuProbe {
  Token child_token = 0;
  uint32_t packet_size = 0;
  Bytes padding;

  void visit_fields(auto& visit) { visit(Fixed{child_token}, packet_size, padding); }
};

/// Child to parent: ends a binding.
struct Unbind {
  Token parent_token = 0;

  void visit_fields(auto& visit) { visit(Fixed{parent_token}); }
};

/// Child to parent: one of the `part_count` datagrams of a summary. Each part is true by itself.
struct Report {
  Token parent_token = 0;
  uint64_t generation = 0;
  uint64_t sequence_number = 0;
  uint32_t part_index = 0;
  uint32_t part_count = 1;
  bool is_urgent = false;
  Summary summary;

  void visit_fields(auto& visit) {
    visit(Fixed{parent_token}, generation, sequence_number, part_index, part_count, is_urgent, summary);
  }
};

/// Parent to child: the sender has recorded these incarnations, at or before `epoch`.
struct Admission {
  Token child_token = 0;
  uint64_t generation = 0;
  uint64_t epoch = 0;
  std::vector<Registration> registrations;
  /// One member of each claim or vote with a wrong MAC. The child then stops merging MACs, and passes later rejections
  /// on to the children that report these members. Only the forger's ancestors thus end up sending longer reports.
  RangeSet rejected_members;
  RangeSet receipt_members;  ///< The sender has their receipts.

  void visit_fields(auto& visit) {
    visit(Fixed{child_token}, generation, epoch, registrations, rejected_members, receipt_members);
  }
};

/// Sent to the group by the sender, and by a site's root that does not receive the sender's beacons.
struct Beacon {
  uint64_t generation = 0;
  uint8_t path_tag = 0;
  Timestamp timestamp = 0;
  uint32_t offered_stripes = 0;  ///< Bit mask of the stripes that the source could send to the group.
  uint32_t active_stripes = 0;   ///< Bit mask of the stripes that it does send.
  Offset sent_end = 0;
  uint64_t sent_byte_count = 0;  ///< Payload sent to the group, by which members notice that none arrives.
  Offset frame_begin = 0;        ///< See SenderState.

  void visit_fields(auto& visit) {
    visit(generation, path_tag, Fixed{timestamp}, offered_stripes, active_stripes, sent_end, sent_byte_count,
          frame_begin);
  }
};

/// Sent ahead of the data: the sender skips these log ranges, because receivers probably hold their chunks.
struct Skip {
  RangeSet ranges;
  Offset begin = 0;  ///< Nothing else is skipped between this offset and the end of `ranges`.

  void visit_fields(auto& visit) { visit(ranges, begin); }
};

/// Member to sender: the member has received the notice with this sequence number.
struct NoticeAcknowledgment {
  uint64_t sequence_number = 0;

  void visit_fields(auto& visit) { visit(sequence_number); }
};

/// An alternative's index is its type on the wire, so append new ones.
using MessageBody =
    std::variant<Offer, Refusal, Probe, Request, Heartbeat, MtuProbe, Unbind, Report, Admission, Beacon, Skip,
                 Signed<Notice>, NoticeAcknowledgment, Signed<DoctorRequest>, DoctorProbe, DoctorReply, ObjectQuery,
                 ExtentQuery, ExtentReply, ObjectCookie, DoctorPeerRequest, DoctorPeerReply, KeptLogsRequest, KeptLogs,
                 StateOffer, VoteRequest, VoteReply, RetirementQuery, RetirementReply, BlockQuery, BlockReply,
                 MajorityQuery, MajorityReply, ClockQuery, ClockReply, ConnectionSignal, HoldingsQuery, Holdings,
                 LeaderQuery, LeaderReply, ScopeQuery, ScopeReply, GroupKeyRequest, GroupKeyGrant, BudgetRequest,
                 BudgetReply>;

struct Message {
  MessageBody body;
  TransferId transfer_id = 0;
  MemberIndex origin = 0;  ///< The node that sent the datagram.

  void visit_fields(auto& visit) { visit(body, Fixed{transfer_id}, origin); }
};

/// Returns `probe` with the padding that makes its message an IP packet of probe.packet_size bytes to `destination`.
template <typename PaddedProbe>
PaddedProbe pad_probe(PaddedProbe probe, TransferId transfer_id, MemberIndex origin, const Address& destination) {
  const size_t message_size = probe.packet_size - destination.get_header_size() - kDatagramOverhead;
  probe.padding.resize(message_size);
  probe.padding.resize(2 * message_size - encode_tagged(Message{probe, transfer_id, origin}).size());
  return probe;
}

}  // namespace treecast
