#include "net/socket_address.h"

#include <cstring>

#include "net/descriptor.h"

namespace treecast {

SocketAddress SocketAddress::from_address(const Address& address, uint32_t interface_index) {
  SocketAddress result{};
  if (address.is_ipv4()) {
    result.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&result.ipv4.sin_addr, &address.ip[sizeof(in6_addr) - sizeof(in_addr)], sizeof(in_addr));
  } else {
    result.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port), .sin6_scope_id = interface_index};
    std::memcpy(&result.ipv6.sin6_addr, address.ip.data(), sizeof(in6_addr));
  }
  return result;
}

Address SocketAddress::to_address() const {
  if (generic.sa_family == AF_INET) return Address::from_ipv4(ntohl(ipv4.sin_addr.s_addr), ntohs(ipv4.sin_port));
  Address address{.port = ntohs(ipv6.sin6_port)};
  std::memcpy(address.ip.data(), &ipv6.sin6_addr, sizeof(in6_addr));
  return address;
}

Address get_bound_address(int descriptor) {
  SocketAddress address{};
  socklen_t size = sizeof address;
  check_system_call(getsockname(descriptor, &address.generic, &size), "getsockname");
  return address.to_address();
}

uint32_t get_socket_option(int descriptor, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  check_system_call(getsockopt(descriptor, level, name, &value, &size), "getsockopt");
  return static_cast<uint32_t>(value);
}

}  // namespace treecast
