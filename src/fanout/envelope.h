#pragma once

// The datagrams of the fan-out layer: a version byte, an Envelope, and for the two data types, the packets of one
// batch back to back. One header per batch leaves the packets contiguous, so that no hop has to split or copy them.

#include <variant>

#include "wire/announcement.h"

namespace treecast {

/// Bytes of packets in one envelope. The largest header still fits in a datagram on loopback.
constexpr uint32_t kMaxEnvelopePayloadSize = 65'400;
/// Groups with members at one daemon. Further joins are ignored.
constexpr size_t kMaxGroupCount = 256;
constexpr Duration kHelloInterval = 500ms;

/// Endpoint to daemon: the endpoint's whole soft state.
struct FanoutHello {
  uint64_t token = 0;
  bool is_wildcard = false;  ///< The endpoint listens on all addresses, so only its port identifies it.
  std::vector<TransferId> groups;
  uint16_t group_port = 0;  ///< Receives the packets of `groups`, at the IP address that sent this envelope.
  uint64_t mailbox_id = 0;  ///< Of the DescriptorMailbox to which the daemon may send its PacketRing, or 0.
  uint64_t ring_id = 0;     ///< Of the PacketRing that the endpoint has opened, or 0.

  void visit_fields(auto& visit) {
    visit(Fixed{token}, is_wildcard, groups, Fixed{group_port}, Fixed{mailbox_id}, Fixed{ring_id});
  }
};

/// The reply to each FanoutHello.
struct FanoutWelcome {
  uint64_t token = 0;
  bool carries_unicast = false;

  void visit_fields(auto& visit) { visit(Fixed{token}, carries_unicast); }
};

/// The reply to EndpointData::requests_credit, withheld while the daemon's sending threads are behind.
struct FanoutCredit {
  void visit_fields(auto&) {}
};

enum class FanoutScope : uint8_t { kUnicast, kGroup, kSiteGroup, kMaxValue = kSiteGroup };

/// Packets between an endpoint and its daemon.
struct EndpointData {
  FanoutScope scope = FanoutScope::kUnicast;
  TransferId group = 0;
  Address peer;  ///< To the daemon: the unicast destination. From the daemon: the original source.
  uint32_t segment_size = 0;
  bool requests_credit = false;

  void visit_fields(auto& visit) { visit(scope, Fixed{group}, peer, segment_size, requests_credit); }
};

/// A batch of group packets that waits in the daemon's PacketRing.
struct RingBatch {
  uint64_t position = 0;
  uint32_t size = 0;
  uint32_t segment_size = 0;
  uint64_t packet_mask = 0;  ///< Bit i is set if packet i has reached this receiver.
  Address source;
  uint64_t arrival_time_ns = 0;  ///< On the machine's monotonic clock.

  void visit_fields(auto& visit) { visit(position, size, segment_size, packet_mask, source, arrival_time_ns); }
};

constexpr size_t kMaxRingNoticeBatchCount = 32;

/// Daemon to receiver.
struct RingNotice {
  uint64_t ring_id = 0;
  std::vector<RingBatch> batches;

  void visit_fields(auto& visit) { visit(Fixed{ring_id}, batches); }
};

/// Between two daemons: one fragment of a batch of group packets. Fragments are cut to the network's MTU, without
/// regard to packet boundaries, so this header never makes a packet too large.
struct ForestData {
  uint32_t flow = 0;             ///< Random. Names the batches of one source, group and scope.
  uint64_t sequence_number = 0;  ///< Counts the flow's batches from 0, and selects the stripe.
  uint64_t origin_time_ns = 0;   ///< The monotonic clock of the source's daemon.
  TransferId group = 0;
  bool is_site_scoped = false;
  Address source;
  uint32_t origin_node = 0;  ///< The source's node in the link tree.
  uint32_t segment_size = 0;
  uint32_t batch_size = 0;
  uint16_t fragment_offset = 0;
  uint16_t sleep_time_us = 0;  ///< How long the fragment has waited for daemons that were coalescing their wake-ups.

  void visit_fields(auto& visit) {
    visit(Fixed{flow}, sequence_number, origin_time_ns, Fixed{group}, is_site_scoped, source, origin_node, segment_size,
          batch_size, Fixed{fragment_offset}, Fixed{sleep_time_us});
  }
};

/// Child daemon to parent daemon: a lease that replaces the previous one. Without groups, it is only a liveness probe.
struct ForestSubscription {
  uint32_t plan_hash = 0;  ///< Daemons with different plans could form a loop, so they ignore each other.
  std::vector<std::vector<TransferId>> groups_by_stripe;

  bool operator==(const ForestSubscription&) const = default;
  void visit_fields(auto& visit) { visit(Fixed{plan_hash}, groups_by_stripe); }
};

/// The reply to each ForestSubscription.
struct ForestHeartbeat {
  void visit_fields(auto&) {}
};

using Envelope = std::variant<FanoutHello, FanoutWelcome, FanoutCredit, EndpointData, ForestData, ForestSubscription,
                              ForestHeartbeat, RingNotice>;

struct DecodedEnvelope {
  Envelope envelope;
  MutableByteView packets;  ///< A batch has 1 to 64 packets, and at most kMaxEnvelopePayloadSize bytes.
};

/// Replaces the contents of `output`.
void encode_envelope(const Envelope& envelope, Bytes& output);
[[nodiscard]] std::optional<DecodedEnvelope> decode_envelope(MutableByteView datagram);

}  // namespace treecast
