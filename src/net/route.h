#pragma once

#include <optional>
#include <string>

#include "base/address.h"

namespace treecast {

struct Route {
  Address local_address;         ///< The source address that the kernel selects, with port 0.
  uint32_t interface_index = 0;  ///< Of the interface that holds local_address.
  uint32_t mtu = 0;
};

/// Asks the kernel for its route to `peer`, without sending a packet. Returns nullopt if there is none.
std::optional<Route> find_route(const Address& peer);

/// Throws UsageError if there is no interface called `name`.
uint32_t get_interface_index(const std::string& name);
/// Returns the index of the interface that holds the IP address of `address`, or 0 if none does.
uint32_t find_interface_index(const Address& address);

/// True for 0.0.0.0 and ::.
bool is_wildcard_address(const Address& address);
bool is_loopback_address(const Address& address);
bool is_multicast_address(const Address& address);
/// True if the IP address belongs to this machine.
bool is_local_address(const Address& address);

}  // namespace treecast
