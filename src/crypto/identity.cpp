#include "crypto/identity.h"

#include <sodium.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/check.h"
#include "base/codec.h"
#include "crypto/key_derivation.h"

namespace treecast {

SenderKeyId compute_sender_key_id(const PublicKey& public_key) {
  return load_little_endian<SenderKeyId>(public_key.data()) | 1;
}

std::optional<PublicKey> find_sender_key(const Verifier& verifier, SenderKeyId id) {
  for (const PublicKey& key : verifier.list_accepted_keys()) {
    if (compute_sender_key_id(key) == id) return key;
  }
  return std::nullopt;
}

std::optional<ExchangeKey> convert_public_key(const PublicKey& public_key) {
  ExchangeKey key{};
  if (crypto_sign_ed25519_pk_to_curve25519(key.data(), public_key.data()) != 0) return std::nullopt;
  return key;
}

Bytes seal_box(const PublicKey& public_key, ByteView plaintext) {
  const std::optional<ExchangeKey> key = convert_public_key(public_key);
  Bytes box(plaintext.size() + crypto_box_SEALBYTES);
  if (!key || crypto_box_seal(box.data(), plaintext.data(), plaintext.size(), key->data()) != 0) return {};
  return box;
}

std::optional<MacKey> Identity::compute_mac_key(const PublicKey& peer_key) const {
  const std::optional<ExchangeKey> exchange_key = convert_public_key(peer_key);
  ExchangeKey secret{};
  if (!exchange_key || crypto_scalarmult(secret.data(), exchange_secret_.data(), exchange_key->data()) != 0)
    return std::nullopt;
  const PublicKey own_key = get_public_key();
  Bytes info;
  Encoder{info}(std::string("treecast v1 mac key"), std::min(own_key, peer_key), std::max(own_key, peer_key));
  MacKey key{};
  compute_hkdf({}, secret, info, key);
  sodium_memzero(secret.data(), secret.size());
  return key;
}

const std::optional<MacKey>& Identity::derive_mac_key(const PublicKey& peer_key) const {
  const auto [entry, is_new] = mac_keys_.try_emplace(peer_key);
  if (is_new) entry->second = compute_mac_key(peer_key);
  return entry->second;
}

void Identity::derive_mac_keys(std::span<const std::optional<PublicKey>> peer_keys) const {
  constexpr size_t kMinKeysPerThread = 200;
  std::vector<decltype(mac_keys_)::iterator> entries;
  for (const std::optional<PublicKey>& key : peer_keys) {
    if (key && !mac_keys_.contains(*key)) entries.push_back(mac_keys_.try_emplace(*key).first);
  }
  std::atomic<size_t> next_index = 0;
  const auto fill_entries = [&] {
    for (size_t index = next_index++; index < entries.size(); index = next_index++)
      entries[index]->second = compute_mac_key(entries[index]->first);
  };
  const size_t thread_count = std::min<size_t>(std::thread::hardware_concurrency(), entries.size() / kMinKeysPerThread);
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < thread_count) threads.emplace_back(fill_entries);
  fill_entries();
}

std::optional<Bytes> Identity::open_box(ByteView box) const {
  if (box.size() <= crypto_box_SEALBYTES) return std::nullopt;
  ExchangeKey public_key{};
  TREECAST_CHECK(crypto_scalarmult_base(public_key.data(), exchange_secret_.data()) == 0);
  Bytes plaintext(box.size() - crypto_box_SEALBYTES);
  if (crypto_box_seal_open(plaintext.data(), box.data(), box.size(), public_key.data(), exchange_secret_.data()) != 0)
    return std::nullopt;
  return plaintext;
}

}  // namespace treecast
