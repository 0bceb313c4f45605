#pragma once

// Key files hold one key per line, so that concatenated files form a key ring:
//
//   treecast-sender-key-v1 <cluster key> <Ed25519 seed>
//   treecast-receiver-key-v1 <cluster key> <Ed25519 public key>
//   treecast-scoped-sender-key-v1 <cluster key> <Ed25519 seed> <pattern>...
//   treecast-scoped-receiver-key-v1 <cluster key> <Ed25519 public key> <pattern>...
//
// Both values are 64 hexadecimal digits. Empty lines and lines that start with '#' are ignored. A scoped key has its
// own label, so that a line that has lost its patterns is an error.

#include <string>

#include "base/bytes.h"
#include "crypto/signature.h"

namespace treecast {

/// The secret shared by the sender and all receivers, from which datagram keys are derived.
using ClusterKey = std::array<uint8_t, 32>;

struct ReceiverKey {
  ClusterKey cluster_key{};
  PublicKey public_key{};
  KeyScope scope;

  bool operator==(const ReceiverKey&) const = default;
};

struct SenderKey {
  ClusterKey cluster_key{};
  SigningSeed signing_seed{};
  KeyScope scope;  ///< Receivers enforce that of their own key files.

  bool operator==(const SenderKey&) const = default;
};

SenderKey generate_sender_key(KeyScope scope = {});
ReceiverKey derive_receiver_key(const SenderKey& key);
/// Accepts the sender of each key, within its scope.
Verifier create_verifier(const std::vector<ReceiverKey>& keys);

/// Returns one line, with its line feed.
std::string format_sender_key(const SenderKey& key);
std::string format_receiver_key(const ReceiverKey& key);

/// Return at least one key, in file order. Throw UsageError with the line number and the cause, never with key
/// material; the caller adds the path.
std::vector<SenderKey> parse_sender_keys(std::string_view text);
std::vector<ReceiverKey> parse_receiver_keys(std::string_view text);
/// For a sender's file, returns the corresponding receiver keys.
std::vector<ReceiverKey> parse_keys_of_either_kind(std::string_view text);

}  // namespace treecast
