#pragma once

#include <map>

#include "base/time.h"
#include "crypto/datagram.h"
#include "crypto/keys.h"
#include "wire/announcement.h"

namespace treecast {

/// Opens datagrams under any of a node's keys, and seals each transfer's datagrams under that transfer's key.
class KeyRing {
 public:
  /// Requires at least one key.
  explicit KeyRing(const std::vector<ReceiverKey>& keys);

  /// Keeps the assignments to the remaining keys. Also changes all copies of get_verifier().
  void replace_keys(const std::vector<ReceiverKey>& keys);

  /// Decrypts in place.
  [[nodiscard]] OpenResult open_datagram(MutableByteView datagram);
  /// See DatagramOpener::open_short().
  [[nodiscard]] OpenResult open_short_datagram(ByteView datagram, MutableByteView prefix, MutableByteView rest);
  /// Call it for each opened control datagram.
  void record_peer_key(const Address& peer, size_t key_index, TimePoint now);
  /// Encrypts in place. A transfer without an assigned key uses the key that `peer` has just used, or else that of the
  /// latest opened datagram.
  void seal_datagram(TransferId transfer_id, MutableByteView datagram, HeaderForm form, const Address& peer);
  /// The same for a datagram to the group, under the transfer's latest group key if it has one.
  void seal_group_datagram(TransferId transfer_id, MutableByteView datagram, HeaderForm form);
  /// See Transport.
  void add_group_key(TransferId transfer_id, const ClusterKey& key);
  void remove_group_key(const ClusterKey& key);
  void seal_under_key(size_t key_index, MutableByteView datagram, HeaderForm form) {
    sealers_.at(key_index).seal(datagram, form);
  }
  /// From now on, the transfer uses the key whose sender signed `announcement`.
  void assign_key(const Signed<Announcement>& announcement);
  const std::vector<ClusterKey>& get_cluster_keys() const { return cluster_keys_; }
  /// The key that seal_datagram() would use.
  size_t select_key_index(TransferId transfer_id, const Address& peer) const;
  const ClusterKey& select_cluster_key(TransferId transfer_id, const Address& peer) const {
    return cluster_keys_[select_key_index(transfer_id, peer)];
  }
  /// Accepts the sender of each key, within its scope.
  const Verifier& get_verifier() const { return verifier_; }

 private:
  struct Assignment {
    TransferIdentity transfer;
    size_t key_index = 0;
  };

  struct PeerKey {
    size_t key_index = 0;
    TimePoint expiry_time;
  };

  struct GroupCipher {
    TransferId transfer_id = 0;
    ClusterKey key{};
    DatagramSealer sealer{key, kMaxSessionByteCount, KeyRole::kGroup};
    DatagramOpener opener{{key}, kDefaultSessionCacheCapacity, KeyRole::kGroup};
  };

  /// Calls `open` with each opener until one succeeds.
  OpenResult open_with_any_key(const auto& open);
  size_t select_peer_key(const Address& peer) const;

  std::vector<ClusterKey> cluster_keys_;
  std::vector<PublicKey> public_keys_;
  Verifier verifier_;
  DatagramOpener opener_;
  std::vector<DatagramSealer> sealers_;
  std::vector<Assignment> assignments_;     ///< One for each kind and name.
  std::vector<GroupCipher> group_ciphers_;  ///< The latest first.
  size_t latest_key_index_ = 0;
  std::map<Address, PeerKey> peer_keys_;  ///< Empty while there is only one key.
  TimePoint pruning_time_ = kInfinitePast;
};

}  // namespace treecast
