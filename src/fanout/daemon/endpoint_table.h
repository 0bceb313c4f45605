#pragma once

#include <unordered_map>

#include "base/address_hash.h"
#include "base/time.h"
#include "fanout/daemon/link_tree.h"
#include "fanout/envelope.h"

namespace treecast {

struct LocalEndpoint {
  Address socket_address;  ///< The source of its datagrams to the daemon.
  Address public_address;  ///< The address by which other endpoints know it.
  NodeIndex node = 0;
  TimePoint last_hello_time;
};

/// The live endpoints of one daemon. The daemon accepts packets only from these, and delivers only to these.
class EndpointTable {
 public:
  /// `local_members` are the roster's members on this machine. `machine_address` is the IP address by which
  /// receivers reach a sender that listens on a wildcard.
  EndpointTable(const Roster& roster, const LinkTree& tree, const std::vector<MemberIndex>& local_members,
                const Address& machine_address);

  /// Adds or refreshes an endpoint. Returns null if it is on another machine, or if the table is full.
  const LocalEndpoint* register_endpoint(TimePoint now, const Address& socket_address, const FanoutHello& hello);
  /// Removes the silent endpoints, and returns the nodes of the receivers among them.
  std::vector<NodeIndex> expire_endpoints(TimePoint now);

  /// Accepts either address of an endpoint. Returns null if there is none.
  const LocalEndpoint* find_endpoint(const Address& address) const;
  /// Requires that the receiver at `node` has registered.
  Address get_group_address(NodeIndex node) const {
    return {socket_addresses_by_node_[node].ip, group_ports_by_node_[node]};
  }
  /// See FanoutHello.
  uint64_t get_ring_id(NodeIndex node) const { return ring_ids_by_node_[node]; }
  size_t get_endpoint_count() const { return endpoints_.size(); }

 private:
  LocalEndpoint identify_endpoint(const Address& socket_address, bool is_wildcard) const;

  NodeIndex sender_node_;
  Address machine_address_;
  std::unordered_map<Address, NodeIndex, AddressHash> member_nodes_;
  std::unordered_map<uint16_t, Address> member_addresses_by_port_;
  std::unordered_map<Address, LocalEndpoint, AddressHash> endpoints_;   ///< By socket address.
  std::unordered_map<Address, Address, AddressHash> socket_addresses_;  ///< By public address.
  std::vector<Address> socket_addresses_by_node_;
  std::vector<uint16_t> group_ports_by_node_;
  std::vector<uint64_t> ring_ids_by_node_;
};

}  // namespace treecast
