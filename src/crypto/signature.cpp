#include "crypto/signature.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include "base/check.h"
#include "base/codec.h"

namespace treecast {
namespace {

auto create_context() {
  return std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>(EVP_MD_CTX_new(), EVP_MD_CTX_free);
}

// The length prefix of the context makes the concatenation unambiguous.
Bytes build_signed_bytes(std::string_view context, ByteView message) {
  Bytes bytes = encode(std::string(context));
  bytes.insert(bytes.end(), message.begin(), message.end());
  return bytes;
}

}  // namespace

Signer::Signer(const SigningSeed& seed)
    : key_(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()), EVP_PKEY_free) {
  TREECAST_CHECK(key_ != nullptr);
}

Signature Signer::sign(std::string_view context, ByteView message) const {
  const Bytes bytes = build_signed_bytes(context, message);
  const auto operation = create_context();
  Signature signature{};
  size_t size = signature.size();
  TREECAST_CHECK(EVP_DigestSignInit(operation.get(), nullptr, nullptr, nullptr, key_.get()) == 1);
  TREECAST_CHECK(EVP_DigestSign(operation.get(), signature.data(), &size, bytes.data(), bytes.size()) == 1);
  return signature;
}

PublicKey Signer::get_public_key() const {
  PublicKey public_key{};
  size_t size = public_key.size();
  TREECAST_CHECK(EVP_PKEY_get_raw_public_key(key_.get(), public_key.data(), &size) == 1);
  return public_key;
}

Verifier::Verifier(const std::vector<PublicKey>& public_keys) {
  for (const PublicKey& key : public_keys) {
    keys_.emplace_back(EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, key.data(), key.size()), EVP_PKEY_free);
    TREECAST_CHECK(keys_.back() != nullptr);
  }
}

bool Verifier::verify(std::string_view context, ByteView message, const Signature& signature) const {
  const Bytes bytes = build_signed_bytes(context, message);
  for (const auto& key : keys_) {
    const auto operation = create_context();
    TREECAST_CHECK(EVP_DigestVerifyInit(operation.get(), nullptr, nullptr, nullptr, key.get()) == 1);
    if (EVP_DigestVerify(operation.get(), signature.data(), signature.size(), bytes.data(), bytes.size()) == 1) {
      return true;
    }
    ERR_clear_error();
  }
  return false;
}

}  // namespace treecast
