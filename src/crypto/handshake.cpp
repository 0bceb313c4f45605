#include "crypto/handshake.h"

#include <sodium.h>

#include <algorithm>

#include "base/check.h"
#include "crypto/aes_gcm.h"
#include "crypto/key_derivation.h"
#include "crypto/sha256.h"

namespace treecast {
namespace {

constexpr std::string_view kProtocolName = "Noise_NNpsk0_25519_AESGCM_SHA256";
constexpr size_t kKeySize = sizeof(HandshakeKey);
constexpr std::array<uint8_t, kGcmNonceSize> kZeroNonce{};

static_assert(kProtocolName.size() == sizeof(Digest), "Noise pads or hashes a name of another size");
static_assert(kKeySize == crypto_scalarmult_BYTES && kHandshakeOverhead == kKeySize + kGcmTagSize);

template <size_t kCount>
std::array<HandshakeKey, kCount> derive_keys(const HandshakeKey& chaining_key, ByteView secret) {
  std::array<HandshakeKey, kCount> keys{};
  compute_hkdf(chaining_key, secret, {}, {reinterpret_cast<uint8_t*>(keys.data()), sizeof keys});
  return keys;
}

}  // namespace

void Handshake::SymmetricState::mix_hash(ByteView data) {
  Sha256 hasher;
  hasher.update(hash);
  hasher.update(data);
  hash = hasher.finish();
}

void Handshake::SymmetricState::mix_key(ByteView secret) {
  const auto keys = derive_keys<2>(chaining_key, secret);
  chaining_key = keys[0];
  key = keys[1];
}

void Handshake::SymmetricState::mix_key_and_hash(ByteView secret) {
  const auto keys = derive_keys<3>(chaining_key, secret);
  chaining_key = keys[0];
  mix_hash(keys[1]);
  key = keys[2];
}

void Handshake::SymmetricState::mix_ephemeral_key(const HandshakeKey& public_key) {
  mix_hash(public_key);
  mix_key(public_key);
}

bool Handshake::SymmetricState::mix_shared_secret(const HandshakeKey& secret_key, const HandshakeKey& public_key) {
  HandshakeKey shared_secret{};
  if (crypto_scalarmult(shared_secret.data(), secret_key.data(), public_key.data()) != 0) return false;
  mix_key(shared_secret);
  sodium_memzero(shared_secret.data(), shared_secret.size());
  return true;
}

Handshake::Handshake(HandshakeRole role, const ClusterKey& key, ByteView prologue, const HandshakeKey& ephemeral_secret)
    : role_(role), ephemeral_secret_(ephemeral_secret) {
  TREECAST_CHECK(sodium_init() >= 0);
  std::ranges::copy(kProtocolName, state_.hash.begin());
  state_.chaining_key = state_.hash;
  state_.mix_hash(prologue);
  state_.mix_key_and_hash(derive_key(key, as_bytes("treecast v1 handshake key")));
}

Handshake::~Handshake() {
  sodium_memzero(&state_, sizeof state_);
  sodium_memzero(ephemeral_secret_.data(), ephemeral_secret_.size());
}

Bytes Handshake::write_message(ByteView payload) {
  TREECAST_CHECK(is_writer());
  HandshakeKey public_key{};
  TREECAST_CHECK(crypto_scalarmult_base(public_key.data(), ephemeral_secret_.data()) == 0);
  state_.mix_ephemeral_key(public_key);
  if (role_ == HandshakeRole::kResponder && !state_.mix_shared_secret(ephemeral_secret_, peer_ephemeral_key_)) {
    // The initiator's key has a low order. Nobody can open the reply, or seal a message of this session.
    state_.mix_key(generate_random<HandshakeKey>());
  }
  Bytes message(payload.size() + kHandshakeOverhead);
  std::ranges::copy(public_key, message.begin());
  const MutableByteView sealed = MutableByteView(message).subspan(kKeySize);
  const GcmPiece piece{payload, sealed.data()};
  AesGcm(state_.key).encrypt({kZeroNonce, state_.hash, {&piece, 1}}, sealed.last<kGcmTagSize>());
  state_.mix_hash(sealed);
  ++message_count_;
  return message;
}

std::optional<Bytes> Handshake::read_message(ByteView message) {
  if (is_writer() || is_complete() || message.size() < kHandshakeOverhead) return std::nullopt;
  HandshakeKey public_key{};
  std::ranges::copy(message.first(kKeySize), public_key.begin());
  SymmetricState state = state_;
  state.mix_ephemeral_key(public_key);
  if (role_ == HandshakeRole::kInitiator && !state.mix_shared_secret(ephemeral_secret_, public_key))
    return std::nullopt;

  const ByteView sealed = message.subspan(kKeySize);
  Bytes payload(sealed.size() - kGcmTagSize);
  const GcmPiece piece{sealed.first(payload.size()), payload.data()};
  if (!AesGcm(state.key).decrypt({kZeroNonce, state.hash, {&piece, 1}}, sealed.last<kGcmTagSize>()))
    return std::nullopt;
  state.mix_hash(sealed);
  state_ = state;
  peer_ephemeral_key_ = public_key;
  ++message_count_;
  return payload;
}

bool Handshake::mix_initiator_key(const Identity& identity) {
  TREECAST_CHECK(is_complete() && role_ == HandshakeRole::kInitiator);
  state_.mix_hash(identity.get_public_key());
  return state_.mix_shared_secret(identity.get_exchange_secret(), peer_ephemeral_key_);
}

bool Handshake::mix_initiator_key(const PublicKey& public_key) {
  TREECAST_CHECK(is_complete() && role_ == HandshakeRole::kResponder);
  const std::optional<ExchangeKey> exchange_key = convert_public_key(public_key);
  state_.mix_hash(public_key);
  return exchange_key && state_.mix_shared_secret(ephemeral_secret_, *exchange_key);
}

SessionSecrets Handshake::derive_session_secrets() const {
  TREECAST_CHECK(is_complete());
  const auto [initiator_secret, responder_secret] = derive_keys<2>(state_.chaining_key, {});
  if (role_ == HandshakeRole::kInitiator) return {initiator_secret, responder_secret};
  return {responder_secret, initiator_secret};
}

}  // namespace treecast
