#pragma once

#include <optional>

#include "crypto/aes_gcm.h"

namespace treecast {

/// Seals or opens the messages of one direction of a connection with AES-256-GCM. A message's number is its nonce, and
/// also selects its key, so keys change without a signal, and messages can be opened in any order. The caller never
/// seals a number twice, and detects replays. Movable; not thread-safe.
class SessionCipher {
 public:
  /// Together, they allow 2^32 AES blocks for a key, which keeps the distinguishing advantage below 2^-60.
  static constexpr uint64_t kMessagesPerKey = uint64_t{1} << 15;
  static constexpr size_t kMaxMessageSize = 2 * kMiB;

  /// `secret` is one of a handshake's SessionSecrets.
  explicit SessionCipher(const AesKey& secret) : secret_(secret), current_(derive_epoch_key(0)) {}

  void seal(uint64_t number, ByteView associated_data, std::span<const GcmPiece> pieces, MutableGcmTagView tag);
  /// After a failure, the outputs of `pieces` are garbage.
  [[nodiscard]] bool open(uint64_t number, ByteView associated_data, std::span<const GcmPiece> pieces, GcmTagView tag);

  /// `message` is the plaintext and kGcmTagSize free bytes.
  void seal_in_place(uint64_t number, ByteView associated_data, MutableByteView message);
  /// `message` is the ciphertext and the tag. Returns the plaintext.
  [[nodiscard]] std::optional<MutableByteView> open_in_place(uint64_t number, ByteView associated_data,
                                                             MutableByteView message);

 private:
  struct EpochKey {
    uint64_t epoch = 0;  ///< A message's number divided by kMessagesPerKey.
    AesGcm cipher;
  };

  EpochKey derive_epoch_key(uint64_t epoch) const;

  AesKey secret_;
  EpochKey current_;  ///< Of the highest number that was sealed or opened.
};

}  // namespace treecast
