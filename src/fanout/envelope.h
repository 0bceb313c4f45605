#pragma once

// The datagrams of the fan-out layer: a version byte, an Envelope, and for the two data types, the packets of one
// batch back to back. One header per batch leaves the packets contiguous, so that no hop has to split or copy them.

#include <variant>

#include "wire/announcement.h"

namespace treecast {

/// Bytes of packets in one envelope. The largest header still fits in a datagram on loopback.
constexpr uint32_t kMaxEnvelopePayloadSize = 65'400;
constexpr Duration kHelloInterval = 500ms;

/// Endpoint to daemon: the endpoint's whole soft state.
struct FanoutHello {
  uint64_t token = 0;
  bool is_wildcard = false;  ///< The endpoint listens on all addresses, so only its port identifies it.
  std::vector<TransferId> groups;

  void visit_fields(auto& visit) { visit(Fixed{token}, is_wildcard, groups); }
};

/// The reply to each FanoutHello.
struct FanoutWelcome {
  uint64_t token = 0;
  bool carries_unicast = false;

  void visit_fields(auto& visit) { visit(Fixed{token}, carries_unicast); }
};

enum class FanoutScope : uint8_t { kUnicast, kGroup, kSiteGroup, kMaxValue = kSiteGroup };

/// Packets between an endpoint and its daemon.
struct EndpointData {
  FanoutScope scope = FanoutScope::kUnicast;
  TransferId group = 0;
  Address peer;  ///< To the daemon: the unicast destination. From the daemon: the original source.
  uint32_t segment_size = 0;

  void visit_fields(auto& visit) { visit(scope, Fixed{group}, peer, segment_size); }
};

/// Group packets between two daemons.
struct ForestData {
  bool is_site_scoped = false;
  uint8_t stripe = 0;
  uint32_t sequence_number = 0;  ///< Counts the origin daemon's batches for this group, source and scope.
  TransferId group = 0;
  Address source;
  uint32_t segment_size = 0;

  bool operator==(const ForestData&) const = default;
  void visit_fields(auto& visit) {
    visit(is_site_scoped, stripe, Fixed{sequence_number}, Fixed{group}, source, segment_size);
  }
};

/// Child daemon to parent daemon, as a renewable lease. A stripe mask of 0 is a probe, or ends the lease.
struct ForestSubscription {
  uint32_t stripe_mask = 0;

  void visit_fields(auto& visit) { visit(stripe_mask); }
};

/// The reply to each ForestSubscription.
struct ForestHeartbeat {
  void visit_fields(auto&) {}
};

using Envelope =
    std::variant<FanoutHello, FanoutWelcome, EndpointData, ForestData, ForestSubscription, ForestHeartbeat>;

struct DecodedEnvelope {
  Envelope envelope;
  MutableByteView packets;  ///< For the data types: 1 to 64 packets, and at most kMaxEnvelopePayloadSize bytes.
};

/// Replaces the contents of `output`.
void encode_envelope(const Envelope& envelope, Bytes& output);
[[nodiscard]] std::optional<DecodedEnvelope> decode_envelope(MutableByteView datagram);

}  // namespace treecast
