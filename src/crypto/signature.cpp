#include "crypto/signature.h"

#include <sodium.h>

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"

namespace treecast {
namespace {

static_assert(sizeof(Signature) == crypto_sign_BYTES && sizeof(PublicKey) == crypto_sign_PUBLICKEYBYTES &&
              sizeof(SigningSeed) == crypto_sign_SEEDBYTES);

// The length prefix of the context makes the concatenation unambiguous.
Bytes build_signed_bytes(std::string_view context, ByteView message) {
  Bytes bytes = encode(std::string(context));
  bytes.insert(bytes.end(), message.begin(), message.end());
  return bytes;
}

}  // namespace

Signer::Signer(const SigningSeed& seed) {
  static_assert(sizeof(secret_key_) == crypto_sign_SECRETKEYBYTES);
  TREECAST_CHECK(sodium_init() >= 0);
  TREECAST_CHECK(crypto_sign_seed_keypair(public_key_.data(), secret_key_.data(), seed.data()) == 0);
}

Signature Signer::sign(std::string_view context, ByteView message) const {
  const Bytes bytes = build_signed_bytes(context, message);
  Signature signature{};
  TREECAST_CHECK(crypto_sign_detached(signature.data(), nullptr, bytes.data(), bytes.size(), secret_key_.data()) == 0);
  return signature;
}

std::array<uint8_t, 32> Signer::derive_exchange_secret() const {
  std::array<uint8_t, 32> secret{};
  TREECAST_CHECK(crypto_sign_ed25519_sk_to_curve25519(secret.data(), secret_key_.data()) == 0);
  return secret;
}

Verifier::Verifier(const std::vector<PublicKey>& public_keys) {
  TREECAST_CHECK(sodium_init() >= 0);
  replace_keys(public_keys);
}

Verifier Verifier::create_scoped(std::vector<ScopedKey> keys) {
  Verifier verifier(std::vector<PublicKey>{});
  verifier.replace_scoped_keys(std::move(keys));
  return verifier;
}

void Verifier::replace_keys(const std::vector<PublicKey>& public_keys) {
  std::vector<ScopedKey> keys;
  keys.reserve(public_keys.size());
  for (const PublicKey& public_key : public_keys) keys.push_back({public_key});
  replace_scoped_keys(std::move(keys));
}

void Verifier::replace_scoped_keys(std::vector<ScopedKey> keys) {
  const std::lock_guard lock(shared_->mutex);
  shared_->keys = std::move(keys);
}

std::vector<ScopedKey> Verifier::list_keys() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->keys;
}

std::vector<PublicKey> Verifier::select_keys(const auto& predicate) const {
  const std::lock_guard lock(shared_->mutex);
  std::vector<PublicKey> public_keys;
  for (const ScopedKey& key : shared_->keys) {
    if (predicate(key.scope)) public_keys.push_back(key.public_key);
  }
  return public_keys;
}

std::vector<PublicKey> Verifier::list_excluded_keys(const std::string& name) const {
  return select_keys([&](const KeyScope& scope) { return !scope.contains(name); });
}

std::vector<PublicKey> Verifier::list_accepted_keys() const {
  return select_keys([this](const KeyScope& scope) { return accepts_scope(scope); });
}

bool Verifier::accepts_scope(const KeyScope& scope) const {
  return name_ ? scope.contains(*name_) : ignores_scopes_ || !scope.is_limited();
}

bool Verifier::verify(std::string_view context, ByteView message, const Signature& signature) const {
  const Bytes bytes = build_signed_bytes(context, message);
  return std::ranges::any_of(list_accepted_keys(), [&](const PublicKey& key) {
    return crypto_sign_verify_detached(signature.data(), bytes.data(), bytes.size(), key.data()) == 0;
  });
}

bool Verifier::verify_at_offset(uint64_t offset, std::string_view context, ByteView message,
                                const Signature& signature) const {
  return verify(context, message, signature) || std::ranges::any_of(retired_keys_, [&](const RetiredKey& key) {
           return offset < key.end_offset && Verifier({key.public_key}).verify(context, message, signature);
         });
}

Verifier Verifier::with_retired_keys(std::vector<RetiredKey> retired_keys) const {
  Verifier verifier = *this;
  verifier.retired_keys_ = std::move(retired_keys);
  return verifier;
}

Verifier Verifier::with_name(std::string name) const {
  Verifier verifier = *this;
  verifier.name_ = std::move(name);
  return verifier;
}

Verifier Verifier::without_scopes() const {
  TREECAST_CHECK(!name_);
  Verifier verifier = *this;
  verifier.ignores_scopes_ = true;
  return verifier;
}

}  // namespace treecast
