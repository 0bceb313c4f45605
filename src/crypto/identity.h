#pragma once

// A node's identity is an Ed25519 key: the sender's signing key, or a receiver's host key. libsodium converts it to an
// X25519 key for key agreement and sealed boxes.

#include <map>
#include <optional>

#include "crypto/mac.h"
#include "crypto/signature.h"

namespace treecast {

/// An X25519 key or shared secret.
using ExchangeKey = std::array<uint8_t, 32>;

/// Abbreviates a sender's public key, by which a receiver selects one of its trusted keys. Never 0.
using SenderKeyId = uint32_t;
SenderKeyId compute_sender_key_id(const PublicKey& public_key);
/// Returns the key with `id` among those that `verifier` accepts.
std::optional<PublicKey> find_sender_key(const Verifier& verifier, SenderKeyId id);

/// Returns nullopt unless `public_key` is a valid Ed25519 key.
std::optional<ExchangeKey> convert_public_key(const PublicKey& public_key);
/// Returns a sealed box that only the owner of `public_key` can open, or no bytes if that key is invalid.
Bytes seal_box(const PublicKey& public_key, ByteView plaintext);

/// Not thread-safe.
class Identity {
 public:
  explicit Identity(const Signer& signer) : signer_(signer), exchange_secret_(signer.derive_exchange_secret()) {}

  const Signer& get_signer() const { return signer_; }
  PublicKey get_public_key() const { return signer_.get_public_key(); }
  const ExchangeKey& get_exchange_secret() const { return exchange_secret_; }

  /// Returns the key that only this identity and `peer_key` can derive, or nullopt if `peer_key` is invalid. The first
  /// call for a peer takes about 0.1 ms, and its result stays cached.
  const std::optional<MacKey>& derive_mac_key(const PublicKey& peer_key) const;
  /// Fills the cache for many peers, on all cores.
  void derive_mac_keys(std::span<const std::optional<PublicKey>> peer_keys) const;
  [[nodiscard]] std::optional<Bytes> open_box(ByteView box) const;

 private:
  std::optional<MacKey> compute_mac_key(const PublicKey& peer_key) const;

  Signer signer_;
  ExchangeKey exchange_secret_;
  mutable std::map<PublicKey, std::optional<MacKey>> mac_keys_;
};

}  // namespace treecast
