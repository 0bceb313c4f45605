#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "crypto/signature.h"

namespace treecast {

/// A feature that a node of this wire version may lack. The value is its bit's index, and is never reused.
/// docs/wire-format.md has the rules for adding one.
enum class Capability : uint8_t {
  kReuseMap,  ///< Skip messages replace the bytes that an earlier version has. Without it, every byte is sent.
  kMaxValue = kReuseMap
};

struct CapabilitySet {
  uint64_t bits = 0;

  constexpr void insert(Capability capability) { bits |= uint64_t{1} << static_cast<uint8_t>(capability); }
  constexpr bool contains(Capability capability) const { return ((bits >> static_cast<uint8_t>(capability)) & 1) != 0; }
  /// What a connection may use. This drops the peer's capabilities that this release does not know.
  constexpr CapabilitySet intersect(CapabilitySet other) const { return {bits & other.bits}; }

  bool operator==(const CapabilitySet&) const = default;
  void visit_fields(auto& visit) { visit(bits); }
};

constexpr CapabilitySet kSupportedCapabilities{(uint64_t{2} << static_cast<uint8_t>(Capability::kMaxValue)) - 1};

/// kSupportedCapabilities without those in the environment variable TREECAST_DISABLED_CAPABILITIES, which makes a node
/// behave like an earlier release (journal/upgrades.md). Throws UsageError, unless an earlier call has succeeded.
CapabilitySet get_local_capabilities();
/// `text` has names, separated by commas or spaces. Throws UsageError.
CapabilitySet parse_capabilities(std::string_view text);
std::vector<std::string> list_capability_names(CapabilitySet capabilities);

/// The payload of both messages of a connection's handshake, in the encoding of base/tagged_codec.h.
struct HandshakePayload {
  CapabilitySet capabilities;
  /// In the first message: the service that the initiator asks for.
  uint64_t channel_id = 0;
  uint64_t session_tag = 0;
  uint32_t member = 0;                    ///< In the first message: the initiator's index in the service's roster.
  std::optional<PublicKey> follower_key;  ///< In a follower's first message. The session's keys are bound to it.

  void visit_fields(auto& visit) { visit(capabilities, Fixed{channel_id}, Fixed{session_tag}, member, follower_key); }
};

}  // namespace treecast
