#pragma once

// The datagrams with kEnvelopeVersion, in the encoding of base/tagged_codec.h. They carry other sealed datagrams across
// the boundary of a site that has gateways.

#include <variant>

#include "base/address.h"
#include "base/codec.h"

namespace treecast {

enum class FragmentKind : uint8_t { kWhole, kFirst, kSecond, kMaxValue = kSecond };

/// Each recipient appends the envelope's source address to `trace`. A gateway then sends it to the first address of
/// `route`, which it removes, so the size stays the same.
struct ForwardedDatagram {
  std::vector<Address> route;  ///< The nodes after this envelope's recipient.
  std::vector<Address> trace;  ///< The nodes before this envelope's source, from the origin on.
  uint64_t datagram_id = 0;    ///< Equal in the copies and fragments of one datagram.
  uint32_t path_tag = 0;       ///< Nonzero. The origin's name for this copy's path.
  /// The path_tag of the fastest copy of the latest datagram in the other direction, if that is recent, or zero.
  uint32_t acknowledged_tag = 0;
  bool is_planned = false;  ///< The origin's roster prescribes the path. Otherwise it reverses another datagram's.
  uint8_t dscp = 0;
  FragmentKind kind = FragmentKind::kWhole;
  Bytes bytes;

  void visit_fields(auto& visit) {
    visit(route, trace, Fixed{datagram_id}, Fixed{path_tag}, Fixed{acknowledged_tag}, is_planned, dscp, kind, bytes);
  }
};

/// From a gateway to an address that none of its rosters lists, before it forwards anything there.
struct AddressChallenge {
  uint64_t token = 0;

  void visit_fields(auto& visit) { visit(Fixed{token}); }
};

/// The reply, which shows that a node of the cluster listens at that address.
struct AddressProof {
  uint64_t token = 0;

  void visit_fields(auto& visit) { visit(Fixed{token}); }
};

struct TunnelEnvelope {
  std::variant<ForwardedDatagram, AddressChallenge, AddressProof> body;

  void visit_fields(auto& visit) { visit(body); }
};

}  // namespace treecast
