#include "runtime/node/key_ring.h"

namespace treecast {
namespace {

/// Outlasts the disk job of a reply. The key of a peer that stays silent for longer may have changed.
constexpr Duration kPeerKeyLifetime = 10s;

template <typename Field>
std::vector<Field> extract_fields(const std::vector<ReceiverKey>& keys, Field ReceiverKey::*field) {
  std::vector<Field> values;
  values.reserve(keys.size());
  for (const ReceiverKey& key : keys) values.push_back(key.*field);
  return values;
}

}  // namespace

KeyRing::KeyRing(const std::vector<ReceiverKey>& keys)
    : cluster_keys_(extract_fields(keys, &ReceiverKey::cluster_key)),
      public_keys_(extract_fields(keys, &ReceiverKey::public_key)),
      verifier_(create_verifier(keys)),
      opener_(cluster_keys_) {
  for (const ReceiverKey& key : keys) sealers_.emplace_back(key.cluster_key);
}

void KeyRing::replace_keys(const std::vector<ReceiverKey>& keys) {
  KeyRing next(keys);
  for (const Assignment& assignment : assignments_) {
    const size_t key_index =
        std::ranges::find(next.public_keys_, public_keys_[assignment.key_index]) - next.public_keys_.begin();
    if (key_index < keys.size()) next.assignments_.push_back({assignment.transfer, key_index});
  }
  verifier_.replace_scoped_keys(next.verifier_.list_keys());
  next.verifier_ = verifier_;
  next.group_ciphers_ = std::move(group_ciphers_);
  *this = std::move(next);
}

OpenResult KeyRing::open_with_any_key(const auto& open) {
  const OpenResult result = open(opener_);
  if (result.status == OpenStatus::kOk) {
    latest_key_index_ = result.key_index;
    return result;
  }
  for (GroupCipher& cipher : group_ciphers_) {
    if (const OpenResult opened = open(cipher.opener); opened.status == OpenStatus::kOk)
      return {OpenStatus::kOk, select_key_index(cipher.transfer_id, {}), opened.plaintext};
  }
  return result;
}

OpenResult KeyRing::open_datagram(MutableByteView datagram) {
  return open_with_any_key([&](DatagramOpener& opener) { return opener.open(datagram); });
}

OpenResult KeyRing::open_short_datagram(ByteView datagram, MutableByteView prefix, MutableByteView rest) {
  return open_with_any_key([&](DatagramOpener& opener) { return opener.open_short(datagram, prefix, rest); });
}

void KeyRing::add_group_key(TransferId transfer_id, const ClusterKey& key) {
  group_ciphers_.insert(group_ciphers_.begin(), GroupCipher{transfer_id, key});
}

void KeyRing::remove_group_key(const ClusterKey& key) {
  const auto cipher = std::ranges::find(group_ciphers_, key, &GroupCipher::key);
  if (cipher != group_ciphers_.end()) group_ciphers_.erase(cipher);
}

void KeyRing::seal_group_datagram(TransferId transfer_id, MutableByteView datagram, HeaderForm form) {
  const auto cipher = std::ranges::find(group_ciphers_, transfer_id, &GroupCipher::transfer_id);
  if (cipher == group_ciphers_.end()) return seal_datagram(transfer_id, datagram, form, {});
  cipher->sealer.seal(datagram, form);
}

void KeyRing::assign_key(const Signed<Announcement>& announcement) {
  const TransferIdentity& transfer = announcement.value.transfer;
  for (size_t key_index = 0; key_index < public_keys_.size(); ++key_index) {
    if (!announcement.verify(Verifier({public_keys_[key_index]}))) continue;
    std::erase_if(assignments_, [&](const Assignment& assignment) { return assignment.transfer == transfer; });
    constexpr int kMaxCountPerName = 8;  // The current transfer and its standbys.
    const auto has_same_name = [&](const Assignment& assignment) {
      return assignment.transfer.get_slot_name() == transfer.get_slot_name();
    };
    if (std::ranges::count_if(assignments_, has_same_name) == kMaxCountPerName) {
      assignments_.erase(std::ranges::find_if(assignments_, has_same_name));
    }
    assignments_.push_back({transfer, key_index});
    return;
  }
}

void KeyRing::record_peer_key(const Address& peer, size_t key_index, TimePoint now) {
  if (sealers_.size() == 1) return;
  peer_keys_[peer] = {key_index, now + kPeerKeyLifetime};
  if (now < pruning_time_) return;
  pruning_time_ = now + kPeerKeyLifetime;
  std::erase_if(peer_keys_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
}

size_t KeyRing::select_peer_key(const Address& peer) const {
  const auto entry = peer_keys_.find(peer);
  const bool is_known = entry != peer_keys_.end() && TimePoint::clock::now() < entry->second.expiry_time;
  return is_known ? entry->second.key_index : latest_key_index_;
}

size_t KeyRing::select_key_index(TransferId transfer_id, const Address& peer) const {
  const auto assignment =
      std::ranges::find(assignments_, transfer_id, [](const Assignment& entry) { return entry.transfer.id; });
  return assignment == assignments_.end() ? select_peer_key(peer) : assignment->key_index;
}

void KeyRing::seal_datagram(TransferId transfer_id, MutableByteView datagram, HeaderForm form, const Address& peer) {
  sealers_[select_key_index(transfer_id, peer)].seal(datagram, form);
}

}  // namespace treecast
