#pragma once

#include <optional>

#include "base/address.h"
#include "net/descriptor.h"

namespace treecast {

/// Looks up addresses in the kernel's current routing tables, without sending a packet.
class RouteTable {
 public:
  /// Throws Error.
  RouteTable();

  /// True for another host that the kernel finds by ARP or neighbour discovery, because its route has no gateway. The
  /// prefixes of this host's addresses do not show that: a host with a /32 address has such routes too.
  bool is_on_link(const Address& address) const;

 private:
  /// Returns the index of the route's interface, or nullopt unless there is a unicast route without a gateway.
  std::optional<uint32_t> find_direct_interface(const Address& address) const;

  Descriptor socket_;
  uint32_t vrf_index_;  ///< Of the device to which `ip vrf exec` binds this process's sockets, or 0.
};

}  // namespace treecast
