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

/// A sender key that has signed a stream's frames below a log offset, and is valid for nothing else.
struct RetiredKey {
  PublicKey public_key{};
  uint64_t end_offset = 0;

  bool operator==(const RetiredKey&) const = default;
  void visit_fields(auto& visit) { visit(public_key, end_offset); }
};

/// The sender keys that a receiver trusts: several during a key rotation. Copyable and thread-safe.
class Verifier {
 public:
  explicit Verifier(const std::vector<PublicKey>& public_keys);

  [[nodiscard]] bool verify(std::string_view context, ByteView message, const Signature& signature) const;
  /// Also accepts the retired keys that are valid at `offset`.
  [[nodiscard]] bool verify_at_offset(uint64_t offset, std::string_view context, ByteView message,
                                      const Signature& signature) const;
  Verifier with_retired_keys(std::vector<RetiredKey> retired_keys) const;
  /// Also applies to all copies of this object.
  void replace_keys(const std::vector<PublicKey>& public_keys);

 private:
  struct SharedKeys {
    std::mutex mutex;
    std::vector<PublicKey> keys;
  };

  std::vector<PublicKey> copy_keys() const;

  std::shared_ptr<SharedKeys> shared_ = std::make_shared<SharedKeys>();
  std::vector<RetiredKey> retired_keys_;
};

}  // namespace treecast
