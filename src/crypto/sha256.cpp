#include "crypto/sha256.h"

#include <openssl/evp.h>

#include "base/check.h"

namespace treecast {
namespace {

// An explicit fetch avoids a provider look-up, under a global lock, for each message.
const EVP_MD* get_algorithm() {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return algorithm;
}

}  // namespace

Digest compute_sha256(ByteView data) {
  Digest digest{};
  TREECAST_CHECK(EVP_Digest(data.data(), data.size(), digest.data(), nullptr, get_algorithm(), nullptr) == 1);
  return digest;
}

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  TREECAST_CHECK(context_ != nullptr && EVP_DigestInit_ex2(context_.get(), get_algorithm(), nullptr) == 1);
}

void Sha256::update(ByteView data) { TREECAST_CHECK(EVP_DigestUpdate(context_.get(), data.data(), data.size()) == 1); }

Digest Sha256::finish() {
  Digest digest{};
  TREECAST_CHECK(EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr) == 1);
  TREECAST_CHECK(EVP_DigestInit_ex2(context_.get(), get_algorithm(), nullptr) == 1);
  return digest;
}

}  // namespace treecast
