#pragma once

#include <memory>
#include <mutex>
#include <string_view>

#include "base/bytes.h"

namespace treecast {

using Signature = std::array<uint8_t, 64>;

/// An Ed25519 public key.
using PublicKey = std::array<uint8_t, 32>;
/// An Ed25519 private key.
using SigningSeed = std::array<uint8_t, 32>;

/// The sender's Ed25519 key. Copyable and thread-safe.
class Signer {
 public:
  explicit Signer(const SigningSeed& seed);

  /// `context` names the kind of record, so that a signature is never valid for another kind.
  Signature sign(std::string_view context, ByteView message) const;
  PublicKey get_public_key() const { return public_key_; }

 private:
  PublicKey public_key_{};
  std::array<uint8_t, 64> secret_key_{};
};

/// The sender keys that a receiver trusts: several during a key rotation. Copyable and thread-safe.
class Verifier {
 public:
  explicit Verifier(const std::vector<PublicKey>& public_keys);

  [[nodiscard]] bool verify(std::string_view context, ByteView message, const Signature& signature) const;
  /// Also applies to all copies of this object.
  void replace_keys(const std::vector<PublicKey>& public_keys);

 private:
  struct SharedKeys {
    std::mutex mutex;
    std::vector<PublicKey> keys;
  };

  std::vector<PublicKey> copy_keys() const;

  std::shared_ptr<SharedKeys> shared_ = std::make_shared<SharedKeys>();
};

}  // namespace treecast
