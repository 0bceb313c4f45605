#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "crypto/key_scope.h"

namespace treecast {

using Signature = std::array<uint8_t, 64>;

/// An Ed25519 public key.
using PublicKey = std::array<uint8_t, 32>;
/// An Ed25519 private key.
using SigningSeed = std::array<uint8_t, 32>;

/// A sender's or a host's Ed25519 key. Copyable and thread-safe.
class Signer {
 public:
  explicit Signer(const SigningSeed& seed);

  /// `context` names the kind of record, so that a signature is never valid for another kind.
  Signature sign(std::string_view context, ByteView message) const;
  PublicKey get_public_key() const { return public_key_; }
  /// Returns the corresponding X25519 private key.
  std::array<uint8_t, 32> derive_exchange_secret() const;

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

struct ScopedKey {
  PublicKey public_key{};
  KeyScope scope;
};

/// The sender keys that a receiver trusts: several during a key rotation, or with scopes. It accepts a key with a
/// limited scope only after with_name() or without_scopes(). Copyable and thread-safe.
class Verifier {
 public:
  explicit Verifier(const std::vector<PublicKey>& public_keys);
  static Verifier create_scoped(std::vector<ScopedKey> keys);

  [[nodiscard]] bool verify(std::string_view context, ByteView message, const Signature& signature) const;
  /// Also accepts the retired keys that are valid at `offset`.
  [[nodiscard]] bool verify_at_offset(uint64_t offset, std::string_view context, ByteView message,
                                      const Signature& signature) const;
  Verifier with_retired_keys(std::vector<RetiredKey> retired_keys) const;
  /// Returns the verifier for the records of the dataset or stream `name`.
  Verifier with_name(std::string name) const;
  /// Returns the verifier for records that change no dataset or stream.
  Verifier without_scopes() const;
  /// The trusted keys whose scope excludes `name`.
  std::vector<PublicKey> list_excluded_keys(const std::string& name) const;
  /// The keys whose signatures verify() accepts.
  std::vector<PublicKey> list_accepted_keys() const;
  std::vector<ScopedKey> list_keys() const;
  /// These also apply to all copies of this object.
  void replace_keys(const std::vector<PublicKey>& public_keys);
  void replace_scoped_keys(std::vector<ScopedKey> keys);

 private:
  struct SharedKeys {
    std::mutex mutex;
    std::vector<ScopedKey> keys;
  };

  bool accepts_scope(const KeyScope& scope) const;
  std::vector<PublicKey> select_keys(const auto& predicate) const;

  std::shared_ptr<SharedKeys> shared_ = std::make_shared<SharedKeys>();
  std::vector<RetiredKey> retired_keys_;
  std::optional<std::string> name_;
  bool ignores_scopes_ = false;
};

}  // namespace treecast
