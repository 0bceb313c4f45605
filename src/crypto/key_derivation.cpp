#include "crypto/key_derivation.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <memory>
#include <string>

#include "base/check.h"

namespace treecast {
namespace {

/// OpenSSL only reads `value`, and takes a null pointer for a missing parameter.
OSSL_PARAM construct_parameter(const char* name, ByteView value) {
  static constexpr uint8_t kPlaceholder = 0;
  return OSSL_PARAM_construct_octet_string(name, const_cast<uint8_t*>(value.empty() ? &kPlaceholder : value.data()),
                                           value.size());
}

}  // namespace

void compute_hkdf(ByteView salt, ByteView secret, ByteView info, MutableByteView output) {
  static EVP_KDF* const algorithm = EVP_KDF_fetch(nullptr, "HKDF", nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(algorithm), EVP_KDF_CTX_free);
  std::string digest_name = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name.data(), 0),
                              construct_parameter(OSSL_KDF_PARAM_SALT, salt),
                              construct_parameter(OSSL_KDF_PARAM_KEY, secret),
                              construct_parameter(OSSL_KDF_PARAM_INFO, info), OSSL_PARAM_construct_end()};
  TREECAST_CHECK(EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1);
}

}  // namespace treecast
