#pragma once

// AES-256-GCM in place, in two implementations with one interface. AesGcm is the faster one for the processor.

#include <openssl/types.h>

#include <memory>
#include <variant>

#include "base/bytes.h"
#include "crypto/ipsec_mb.h"

namespace treecast {

using AesKey = std::array<uint8_t, 32>;
constexpr size_t kGcmNonceSize = 12;
constexpr size_t kGcmTagSize = 16;

struct GcmMessage {
  std::span<const uint8_t, kGcmNonceSize> nonce;
  ByteView associated_data;
  MutableByteView payload;
  std::span<uint8_t, kGcmTagSize> tag;  ///< Written by encrypt, and checked by decrypt.
};

class OpensslAesGcm {
 public:
  explicit OpensslAesGcm(const AesKey& key);

  void encrypt(const GcmMessage& message);
  [[nodiscard]] bool decrypt(const GcmMessage& message);

 private:
  bool transform_payload(const GcmMessage& message, bool is_encryption);

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
};

#ifdef __x86_64__

class IpsecMbAesGcm {
 public:
  explicit IpsecMbAesGcm(const AesKey& key);

  void encrypt(const GcmMessage& message);
  [[nodiscard]] bool decrypt(const GcmMessage& message);

 private:
  // The library requires this alignment, but its header declares it only if the macro LINUX is defined.
  alignas(64) gcm_key_data key_data_{};
};

class AesGcm {
 public:
  explicit AesGcm(const AesKey& key)
      : cipher_(is_ipsec_mb_supported() ? Cipher(IpsecMbAesGcm(key)) : Cipher(OpensslAesGcm(key))) {}

  void encrypt(const GcmMessage& message) {
    std::visit([&](auto& cipher) { cipher.encrypt(message); }, cipher_);
  }
  [[nodiscard]] bool decrypt(const GcmMessage& message) {
    return std::visit([&](auto& cipher) { return cipher.decrypt(message); }, cipher_);
  }

 private:
  using Cipher = std::variant<IpsecMbAesGcm, OpensslAesGcm>;

  Cipher cipher_;
};

#else

using AesGcm = OpensslAesGcm;

#endif

}  // namespace treecast
