#pragma once

#include "protocol/log_store.h"
#include "runtime/node/key_ring.h"

namespace treecast {

/// Assigns a key to every transfer that the protocol accepts or resumes, before it sends a datagram for it.
class KeyedReplicaStore final : public ReplicaStore {
 public:
  KeyedReplicaStore(ReplicaStore& store, KeyRing& key_ring) : store_(store), key_ring_(key_ring) {}

  std::vector<StoredTransfer> load_transfers() override {
    std::vector<StoredTransfer> transfers = store_.load_transfers();
    for (const StoredTransfer& transfer : transfers) key_ring_.assign_key(transfer.announcement);
    return transfers;
  }

  std::shared_ptr<const TopologyLoad> load_topology(const Signed<Announcement>& announcement,
                                                    std::optional<Bytes> fetched_roster) override {
    key_ring_.assign_key(announcement);  // A new generation may have another key.
    return store_.load_topology(announcement, std::move(fetched_roster));
  }

  std::unique_ptr<Replica> open_replica(const Signed<Announcement>& announcement) override {
    key_ring_.assign_key(announcement);
    return store_.open_replica(announcement);
  }

  std::unique_ptr<Replica> open_standby(const Signed<Announcement>& announcement) override {
    key_ring_.assign_key(announcement);
    return store_.open_standby(announcement);
  }

 private:
  ReplicaStore& store_;
  KeyRing& key_ring_;
};

}  // namespace treecast
