#include "crypto/session_cipher.h"

#include "base/check.h"
#include "base/codec.h"
#include "crypto/key_derivation.h"

namespace treecast {
namespace {

std::array<uint8_t, kGcmNonceSize> build_nonce(uint64_t number) {
  std::array<uint8_t, kGcmNonceSize> nonce{};
  store_little_endian(number, nonce.data());
  return nonce;
}

}  // namespace

SessionCipher::EpochKey SessionCipher::derive_epoch_key(uint64_t epoch) const {
  Bytes info;
  Encoder{info}(std::string("treecast v1 epoch key"), epoch);
  return {epoch, AesGcm(derive_key(secret_, info))};
}

void SessionCipher::seal(uint64_t number, ByteView associated_data, std::span<const GcmPiece> pieces,
                         MutableGcmTagView tag) {
  size_t size = associated_data.size();
  for (const GcmPiece& piece : pieces) size += piece.input.size();
  TREECAST_CHECK(size <= kMaxMessageSize);
  if (const uint64_t epoch = number / kMessagesPerKey; epoch != current_.epoch) current_ = derive_epoch_key(epoch);
  current_.cipher.encrypt({build_nonce(number), associated_data, pieces}, tag);
}

bool SessionCipher::open(uint64_t number, ByteView associated_data, std::span<const GcmPiece> pieces, GcmTagView tag) {
  const auto nonce = build_nonce(number);
  const ScatteredGcmMessage message{nonce, associated_data, pieces};
  const uint64_t epoch = number / kMessagesPerKey;
  if (epoch == current_.epoch) return current_.cipher.decrypt(message, tag);
  EpochKey key = derive_epoch_key(epoch);
  if (!key.cipher.decrypt(message, tag)) return false;
  if (epoch > current_.epoch) current_ = std::move(key);
  return true;
}

void SessionCipher::seal_in_place(uint64_t number, ByteView associated_data, MutableByteView message) {
  TREECAST_CHECK(message.size() >= kGcmTagSize);
  const GcmPiece piece{message.first(message.size() - kGcmTagSize), message.data()};
  seal(number, associated_data, {&piece, 1}, message.last<kGcmTagSize>());
}

std::optional<MutableByteView> SessionCipher::open_in_place(uint64_t number, ByteView associated_data,
                                                            MutableByteView message) {
  if (message.size() < kGcmTagSize) return std::nullopt;
  const MutableByteView plaintext = message.first(message.size() - kGcmTagSize);
  const GcmPiece piece{plaintext, plaintext.data()};
  if (!open(number, associated_data, {&piece, 1}, message.last<kGcmTagSize>())) return std::nullopt;
  return plaintext;
}

}  // namespace treecast
