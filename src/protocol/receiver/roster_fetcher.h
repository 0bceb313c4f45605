#pragma once

#include "protocol/objects/object_fetcher.h"

namespace treecast {

/// Obtains the topology of one announcement: from the cache, or else from a node that has offered the announcement.
/// Offers spread along the trees, so each node supplies only a few others.
class RosterFetcher {
 public:
  /// `announcement` outlives this object.
  RosterFetcher(Environment& environment, ReplicaStore& store, const Signed<Announcement>& announcement);

  void handle_offer(const Offer& offer, const Address& source_address);
  void poll(PollTimer& timer);

  /// Null until the roster is verified.
  const std::shared_ptr<const Topology>& get_topology() const { return load_->topology; }

 private:
  Environment& environment_;
  ReplicaStore& store_;
  const Signed<Announcement>& announcement_;
  std::shared_ptr<const TopologyLoad> load_;
  std::vector<std::pair<Address, MemberIndex>> suppliers_;  ///< Each with this receiver's index in its offer.
  std::optional<ObjectFetcher> fetcher_;                    ///< From the first of suppliers_.
  /// Without a new byte, if another supplier is known. It doubles, because the round trip time is unknown.
  Duration failover_timeout_ = 500ms;
};

}  // namespace treecast
