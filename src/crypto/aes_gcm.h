#pragma once

// AES-256-GCM in two implementations with one interface. AesGcm is the faster one for the processor.

#include <openssl/types.h>

#include <memory>
#include <variant>

#include "base/bytes.h"
#include "crypto/ipsec_mb.h"

namespace treecast {

using AesKey = std::array<uint8_t, 32>;
constexpr size_t kGcmNonceSize = 12;
constexpr size_t kGcmTagSize = 16;

/// A message that is transformed in place.
struct GcmMessage {
  std::span<const uint8_t, kGcmNonceSize> nonce;
  ByteView associated_data;
  MutableByteView payload;
  std::span<uint8_t, kGcmTagSize> tag;  ///< Written by encrypt, and checked by decrypt.
};

/// A part of a message. `output` has room for `input`, and either equals input.data() or does not overlap any input.
struct GcmPiece {
  ByteView input;
  uint8_t* output = nullptr;
};

/// A message that is the concatenation of `pieces`. Decryption writes the outputs even if the tag is wrong.
struct ScatteredGcmMessage {
  std::span<const uint8_t, kGcmNonceSize> nonce;
  ByteView associated_data;
  std::span<const GcmPiece> pieces;
};

using GcmTag = std::array<uint8_t, kGcmTagSize>;
using GcmTagView = std::span<const uint8_t, kGcmTagSize>;
using MutableGcmTagView = std::span<uint8_t, kGcmTagSize>;

class OpensslAesGcm {
 public:
  explicit OpensslAesGcm(const AesKey& key);

  void encrypt(const ScatteredGcmMessage& message, MutableGcmTagView tag);
  [[nodiscard]] bool decrypt(const ScatteredGcmMessage& message, GcmTagView tag);

 private:
  void transform_pieces(const ScatteredGcmMessage& message, bool is_encryption);

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
};

#ifdef __x86_64__

class IpsecMbAesGcm {
 public:
  explicit IpsecMbAesGcm(const AesKey& key);

  void encrypt(const ScatteredGcmMessage& message, MutableGcmTagView tag);
  [[nodiscard]] bool decrypt(const ScatteredGcmMessage& message, GcmTagView tag);

 private:
  // The library requires this alignment, but its header declares it only if the macro LINUX is defined.
  alignas(64) gcm_key_data key_data_{};
};

#endif

/// Not thread-safe.
class AesGcm {
 public:
  explicit AesGcm(const AesKey& key);

  void encrypt(const ScatteredGcmMessage& message, MutableGcmTagView tag) {
    std::visit([&](auto& cipher) { cipher.encrypt(message, tag); }, cipher_);
  }
  [[nodiscard]] bool decrypt(const ScatteredGcmMessage& message, GcmTagView tag) {
    return std::visit([&](auto& cipher) { return cipher.decrypt(message, tag); }, cipher_);
  }
  void encrypt(const GcmMessage& message) {
    const GcmPiece piece{message.payload, message.payload.data()};
    encrypt({message.nonce, message.associated_data, {&piece, 1}}, message.tag);
  }
  [[nodiscard]] bool decrypt(const GcmMessage& message) {
    const GcmPiece piece{message.payload, message.payload.data()};
    return decrypt({message.nonce, message.associated_data, {&piece, 1}}, message.tag);
  }

 private:
#ifdef __x86_64__
  using Cipher = std::variant<IpsecMbAesGcm, OpensslAesGcm>;
#else
  using Cipher = std::variant<OpensslAesGcm>;
#endif

  static Cipher select_cipher(const AesKey& key);

  Cipher cipher_;
};

}  // namespace treecast
