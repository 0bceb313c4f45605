#include "net/route.h"

#include <fmt/format.h>
#include <net/if.h>

#include <cstring>

#include "net/descriptor.h"
#include "net/interface_table.h"
#include "net/socket_address.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr size_t kFirstIpv4Byte = 12;

}  // namespace

std::optional<Route> find_route(const Address& peer) {
  const int result = socket(get_address_family(peer), SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (result < 0 && errno == EAFNOSUPPORT) return std::nullopt;
  const Descriptor probe(result, "socket");
  const SocketAddress peer_address = SocketAddress::from_address(peer);
  if (connect(probe.get(), &peer_address.generic, sizeof peer_address) != 0) return std::nullopt;

  const Address local_address{get_bound_address(probe.get()).ip};
  const uint32_t mtu = peer.is_ipv4() ? get_socket_option(probe.get(), IPPROTO_IP, IP_MTU)
                                      : get_socket_option(probe.get(), IPPROTO_IPV6, IPV6_MTU);
  return Route{local_address, find_interface_index(local_address), mtu};
}

uint32_t get_interface_index(const std::string& name) {
  const uint32_t index = if_nametoindex(name.c_str());
  // This is no UsageError, because the interface may appear later, and a service manager must then try again.
  if (index == 0) throw Error(fmt::format("network interface \"{}\" does not exist", name));
  return index;
}

uint32_t find_interface_index(const Address& address) {
  const InterfaceTable interfaces;
  const NetworkInterface* interface = interfaces.find_by_address(address);
  return interface != nullptr ? if_nametoindex(interface->name.c_str()) : 0;
}

bool is_wildcard_address(const Address& address) {
  return address.ip == Address{}.ip || address.ip == Address::from_ipv4(INADDR_ANY, 0).ip;
}

bool is_loopback_address(const Address& address) {
  return address.is_ipv4() ? address.ip[kFirstIpv4Byte] == IN_LOOPBACKNET
                           : std::memcmp(address.ip.data(), &in6addr_loopback, sizeof(in6_addr)) == 0;
}

bool is_multicast_address(const Address& address) {
  return address.is_ipv4() ? address.ip[kFirstIpv4Byte] >> 4 == 0xe : address.ip[0] == 0xff;
}

bool is_local_address(const Address& address) {
  return is_loopback_address(address) || find_interface_index(address) != 0;
}

}  // namespace treecast
