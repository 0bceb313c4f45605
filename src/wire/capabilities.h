#pragma once

#include <cstdint>

#include "base/codec.h"

namespace treecast {

/// A feature that some releases of this wire version lack. The value is its bit's index, and is never reused. What
/// release 0.5.0 can do needs no capability.
enum class Capability : uint8_t {};

struct CapabilitySet {
  uint64_t bits = 0;

  constexpr void insert(Capability capability) { bits |= uint64_t{1} << static_cast<uint8_t>(capability); }
  constexpr bool contains(Capability capability) const { return ((bits >> static_cast<uint8_t>(capability)) & 1) != 0; }
  /// What a connection may use. This drops the peer's capabilities that this release does not know.
  constexpr CapabilitySet intersect(CapabilitySet other) const { return {bits & other.bits}; }

  bool operator==(const CapabilitySet&) const = default;
  void visit_fields(auto& visit) { visit(bits); }
};

constexpr CapabilitySet kSupportedCapabilities;

/// The payload of both messages of a connection's handshake, in the encoding of base/tagged_codec.h.
struct HandshakePayload {
  CapabilitySet capabilities;
  /// In the first message: the service that the initiator asks for.
  uint64_t channel_id = 0;
  uint64_t session_tag = 0;

  void visit_fields(auto& visit) { visit(capabilities, Fixed{channel_id}, Fixed{session_tag}); }
};

}  // namespace treecast
