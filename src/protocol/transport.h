#pragma once

#include "protocol/log_store.h"
#include "wire/message.h"

namespace treecast {

struct Destination {
  enum class Scope : uint8_t { kUnicast, kGroup, kSiteGroup };

  Scope scope = Scope::kUnicast;
  Address address;  ///< For kUnicast.
  Channel channel;
};

/// A roster from which a node learns the sites' gateways, and the site of each address.
struct RosterView {
  const Roster& roster;
  uint64_t generation = 0;          ///< Orders the rosters of all names.
  std::optional<MemberIndex> self;  ///< kSenderIndex for any node that is no member. Unset if it is unknown.
  uint32_t sender_site = 0;
  Address sender_address;  ///< All zeros for none.

  /// A command's --roster, --sites and --site, which outrank the rosters that it finds in the fleet.
  static RosterView from_command(const Roster& roster, uint32_t site) {
    return {roster, std::numeric_limits<uint64_t>::max(), kSenderIndex, site};
  }
  static RosterView from_command(const Topology& topology) {
    return from_command(topology.roster, topology.parameters.sender_site);
  }
};

/// The protocol's view of the network: unreliable datagrams, sealed by the implementation. No call blocks, and none
/// calls back into the protocol.
class Transport {
 public:
  virtual ~Transport() = default;

  virtual void send_message(const Destination& destination, const Message& message) = 0;
  /// Sends the `size` bytes at header.offset, at most one run, in packets of `payload_size` bytes. Packet i has the
  /// timestamp header.timestamp + i. Returns false, having sent nothing, if the socket buffer is full.
  [[nodiscard]] virtual bool send_data(const Destination& destination, const DataHeader& header, uint64_t size,
                                       uint32_t payload_size, LogReader& log) = 0;
  /// Calls alternate for each transfer. A failure to join is logged, and the member then receives by relay.
  virtual void join_group(const Channel& channel) = 0;
  virtual void leave_group(const Channel& channel) = 0;
  /// From then on, the transfer's datagrams to the group are sealed under `key`, and those under `key` are opened.
  virtual void add_group_key(TransferId /*transfer_id*/, const ClusterKey& /*key*/) {}
  virtual void remove_group_key(const ClusterKey& /*key*/) {}
  /// From then on, the datagrams that cross the boundary of a site with gateways pass through those.
  virtual void add_roster(const RosterView& /*view*/) {}
  /// While a joined group is paused, its packets wait in their socket, or are dropped there at no cost.
  virtual void set_group_paused(const Channel& /*channel*/, bool /*is_paused*/) {}
  /// The arrival time of the group's oldest packet that may still be unread, or kInfiniteFuture.
  virtual TimePoint get_group_backlog_time(const Channel& /*channel*/) const { return kInfiniteFuture; }
};

}  // namespace treecast
