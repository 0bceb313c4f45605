#include "fanout/daemon/endpoint_table.h"

#include "net/route.h"

namespace treecast {
namespace {

constexpr Duration kEndpointTimeout = 10s;
constexpr size_t kMaxSenderCount = 4096;

}  // namespace

EndpointTable::EndpointTable(const Roster& roster, const LinkTree& tree, const std::vector<MemberIndex>& local_members,
                             const Address& machine_address)
    : sender_node_(tree.sender_node),
      machine_address_(machine_address),
      socket_addresses_by_node_(tree.nodes.size()),
      group_ports_by_node_(tree.nodes.size()),
      ring_ids_by_node_(tree.nodes.size()) {
  for (const MemberIndex member : local_members) {
    const Address& address = roster.members[member].address;
    member_nodes_.emplace(address, tree.member_nodes[member]);
    member_addresses_by_port_.emplace(address.port, address);
  }
}

const LocalEndpoint* EndpointTable::register_endpoint(TimePoint now, const Address& socket_address,
                                                      const FanoutHello& hello) {
  const bool is_full = endpoints_.size() >= member_nodes_.size() + kMaxSenderCount;
  if (!endpoints_.contains(socket_address) && (is_full || !is_local_address(socket_address))) return nullptr;
  LocalEndpoint& endpoint = endpoints_[socket_address] = identify_endpoint(socket_address, hello.is_wildcard);
  endpoint.last_hello_time = now;
  socket_addresses_[endpoint.public_address] = socket_address;
  socket_addresses_by_node_[endpoint.node] = socket_address;
  group_ports_by_node_[endpoint.node] = hello.group_port;
  ring_ids_by_node_[endpoint.node] = hello.ring_id;
  return &endpoint;
}

std::vector<NodeIndex> EndpointTable::expire_endpoints(TimePoint now) {
  std::vector<NodeIndex> nodes;
  std::erase_if(endpoints_, [&](const auto& entry) {
    const LocalEndpoint& endpoint = entry.second;
    if (now - endpoint.last_hello_time < kEndpointTimeout) return false;
    // A receiver that restarted with another listen address has replaced this entry.
    const bool is_current = socket_addresses_by_node_[endpoint.node] == endpoint.socket_address;
    if (is_current && endpoint.node != sender_node_) nodes.push_back(endpoint.node);
    return true;
  });
  std::erase_if(socket_addresses_, [&](const auto& entry) { return !endpoints_.contains(entry.second); });
  return nodes;
}

const LocalEndpoint* EndpointTable::find_endpoint(const Address& address) const {
  const auto alias = socket_addresses_.find(address);
  const auto entry = endpoints_.find(alias == socket_addresses_.end() ? address : alias->second);
  return entry == endpoints_.end() ? nullptr : &entry->second;
}

LocalEndpoint EndpointTable::identify_endpoint(const Address& socket_address, bool is_wildcard) const {
  Address address = socket_address;
  if (is_wildcard && !member_nodes_.contains(address)) {
    const auto member = member_addresses_by_port_.find(address.port);
    address.ip = (member == member_addresses_by_port_.end() ? machine_address_ : member->second).ip;
  }
  const auto member = member_nodes_.find(address);
  return {socket_address, address, member == member_nodes_.end() ? sender_node_ : member->second};
}

}  // namespace treecast
