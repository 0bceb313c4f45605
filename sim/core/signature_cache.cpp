// All simulated receivers verify the same signatures. The linker routes the simulator's calls of EVP_DigestVerify
// here, so that each distinct key, signature and message is verified once. See journal/fault-finder.md.

#include <openssl/evp.h>

#include <map>

#include "base/check.h"
#include "base/codec.h"
#include "crypto/signature.h"

namespace treecast::sim {

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): --wrap prescribes the names.
extern "C" decltype(EVP_DigestVerify) __real_EVP_DigestVerify;

extern "C" int __wrap_EVP_DigestVerify(EVP_MD_CTX* operation, const uint8_t* signature, size_t signature_size,
                                       const uint8_t* message, size_t message_size) {
  PublicKey public_key{};
  size_t key_size = public_key.size();
  const EVP_PKEY* key = EVP_PKEY_CTX_get0_pkey(EVP_MD_CTX_get_pkey_ctx(operation));
  TREECAST_CHECK(EVP_PKEY_get_raw_public_key(key, public_key.data(), &key_size) == 1);
  Bytes input;
  Encoder{input}(public_key, Bytes(signature, signature + signature_size), Bytes(message, message + message_size));

  thread_local std::map<Bytes, int> results;
  const auto [entry, is_new] = results.try_emplace(std::move(input));
  if (is_new) entry->second = __real_EVP_DigestVerify(operation, signature, signature_size, message, message_size);
  return entry->second;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace treecast::sim
