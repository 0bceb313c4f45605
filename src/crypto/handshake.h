#pragma once

// Noise_NNpsk0_25519_AESGCM_SHA256 of the Noise Protocol Framework, revision 34:
//
//   initiator -> responder   psk, e    ephemeral key (32) | encrypted payload | tag (16)
//   initiator <- responder   e, ee     the same
//
// The pre-shared key is derived from the cluster key. If the initiator has a host key, both ends then apply the token
// `se` of the pattern KN, so that only the owner of that key can use the session.
// The first message can be replayed, and its payload has no forward secrecy. The responder therefore knows that its
// peer is live only when it has opened a message with the session's SessionCipher.

#include <optional>

#include "base/bytes.h"
#include "crypto/identity.h"
#include "crypto/keys.h"
#include "crypto/random.h"

namespace treecast {

/// What a handshake message adds to its payload.
constexpr size_t kHandshakeOverhead = 32 + 16;

enum class HandshakeRole : uint8_t { kInitiator, kResponder };

using HandshakeKey = std::array<uint8_t, 32>;

/// One secret for each direction's SessionCipher.
struct SessionSecrets {
  HandshakeKey send_secret{};
  HandshakeKey receive_secret{};
};

/// One end of a handshake. The initiator writes a message and reads one; the responder reads one and writes one. A
/// transport that loses messages repeats the same bytes. A responder with several cluster keys tries a Handshake for
/// each; reading the first message takes no X25519 operation.
class Handshake {
 public:
  /// Both ends must pass the same `prologue`, which is authenticated but not sent: the transport's name, and whatever
  /// it sends in the clear. `ephemeral_secret` must never be used twice.
  Handshake(HandshakeRole role, const ClusterKey& key, ByteView prologue,
            const HandshakeKey& ephemeral_secret = generate_random<HandshakeKey>());
  Handshake(Handshake&&) = default;
  Handshake& operator=(Handshake&&) = default;
  ~Handshake();

  Bytes write_message(ByteView payload);
  /// Returns the payload. Returns nullopt, and changes nothing, unless `message` is the peer's next message.
  [[nodiscard]] std::optional<Bytes> read_message(ByteView message);

  bool is_complete() const { return message_count_ == 2; }
  /// Binds the session to the initiator's host key. Requires is_complete(). Both ends must call it, or neither. The
  /// first form is the initiator's. Each returns false for an invalid key.
  [[nodiscard]] bool mix_initiator_key(const Identity& identity);
  [[nodiscard]] bool mix_initiator_key(const PublicKey& public_key);
  /// Requires is_complete().
  SessionSecrets derive_session_secrets() const;

 private:
  /// Noise's SymmetricState. Each key seals one payload, so the nonce is always 0.
  struct SymmetricState {
    HandshakeKey chaining_key{};
    Digest hash{};
    HandshakeKey key{};

    void mix_hash(ByteView data);
    void mix_key(ByteView secret);
    void mix_key_and_hash(ByteView secret);
    void mix_ephemeral_key(const HandshakeKey& public_key);
    [[nodiscard]] bool mix_shared_secret(const HandshakeKey& secret_key, const HandshakeKey& public_key);
  };

  bool is_writer() const { return message_count_ == (role_ == HandshakeRole::kInitiator ? 0 : 1); }

  HandshakeRole role_;
  int message_count_ = 0;
  SymmetricState state_;
  HandshakeKey ephemeral_secret_;
  HandshakeKey peer_ephemeral_key_{};
};

}  // namespace treecast
