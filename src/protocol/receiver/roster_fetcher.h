#pragma once

#include "protocol/environment.h"
#include "protocol/timing.h"

namespace treecast {

/// Obtains the topology of one announcement: from the cache, or else from a node that has offered the announcement.
/// Offers spread along the trees, so each node supplies only a few others.
///
/// One request is outstanding at a time. Its size doubles after a complete reply, and halves after a loss.
class RosterFetcher {
 public:
  /// `announcement` outlives this object.
  RosterFetcher(Environment& environment, ReplicaStore& store, const Signed<Announcement>& announcement);

  void handle_offer(const Offer& offer, const Address& source_address);
  /// Returns false if the packet is not a reply to this object. See ReceiverNode::handle_data().
  bool handle_data(const DataHeader& header, uint64_t size, ByteView payload, TimePoint now);
  void poll(PollTimer& timer);

  /// Null until the roster is verified.
  const std::shared_ptr<const Topology>& get_topology() const { return load_->topology; }

 private:
  /// The exchange with the first of suppliers_.
  struct Exchange {
    RosterRequest request;  ///< The latest.
    uint32_t packet_count = 0;
    uint32_t unanswered_count = 0;
    Duration timeout{};
    TimePoint deadline = kInfinitePast;
  };

  void send_request(Exchange& exchange, TimePoint now);
  void remove_supplier();

  Environment& environment_;
  ReplicaStore& store_;
  const Signed<Announcement>& announcement_;
  std::shared_ptr<const TopologyLoad> load_;
  std::vector<std::pair<Address, MemberIndex>> suppliers_;  ///< Each with this receiver's index in its offer.
  std::optional<Exchange> exchange_;
  RangeSet received_;
  Bytes bytes_;
};

}  // namespace treecast
