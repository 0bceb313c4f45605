#pragma once

#include <netinet/in.h>

#include "base/address.h"

namespace treecast {

/// An Address in the kernel's layout.
union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;

  /// An IPv4 address becomes AF_INET, which a dual-stack socket also accepts as a destination.
  /// `interface_index` is the scope of a link-local IPv6 address.
  static SocketAddress from_address(const Address& address, uint32_t interface_index = 0);
  Address to_address() const;
};

inline int get_address_family(const Address& address) { return address.is_ipv4() ? AF_INET : AF_INET6; }

/// getsockname. Throws Error.
Address get_bound_address(int descriptor);
/// getsockopt, for an option of type int. Throws Error.
uint32_t get_socket_option(int descriptor, int level, int name);

}  // namespace treecast
