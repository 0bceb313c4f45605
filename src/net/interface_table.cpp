#include "net/interface_table.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "net/descriptor.h"
#include "net/route.h"
#include "net/socket_address.h"

namespace treecast {
namespace {

std::optional<Address> convert_address(const sockaddr* address) {
  if (address == nullptr || (address->sa_family != AF_INET && address->sa_family != AF_INET6)) return std::nullopt;
  SocketAddress copy{};
  std::memcpy(&copy, address, address->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
  return copy.to_address();
}

bool is_in_subnet(const Address& address, const Address& member, const Address& netmask) {
  for (size_t index = 0; index < address.ip.size(); ++index) {
    if (((address.ip[index] ^ member.ip[index]) & netmask.ip[index]) != 0) return false;
  }
  return address.is_ipv4() == member.is_ipv4();
}

}  // namespace

InterfaceTable::InterfaceTable() {
  ifaddrs* first_entry = nullptr;
  check_system_call(getifaddrs(&first_entry), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first_entry, freeifaddrs);
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    const auto has_flag = [&](unsigned flag) { return (entry->ifa_flags & flag) != 0; };
    entries_.push_back({{entry->ifa_name, has_flag(IFF_UP), has_flag(IFF_RUNNING)},
                        has_flag(IFF_LOOPBACK),
                        convert_address(entry->ifa_addr),
                        convert_address(entry->ifa_netmask).value_or(Address{})});
  }
}

const NetworkInterface* InterfaceTable::find_by_address(const Address& address) const {
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    return candidate.address &&
           (candidate.address->ip == address.ip || (candidate.is_loopback && is_loopback_address(address)));
  });
  return entry == entries_.end() ? nullptr : &entry->interface;
}

const NetworkInterface* InterfaceTable::find_by_name(const std::string& name) const {
  const auto entry =
      std::ranges::find_if(entries_, [&](const Entry& candidate) { return candidate.interface.name == name; });
  return entry == entries_.end() ? nullptr : &entry->interface;
}

bool InterfaceTable::is_on_link(const Address& address) const {
  return find_by_address(address) == nullptr && std::ranges::any_of(entries_, [&](const Entry& entry) {
           return entry.address && !entry.is_loopback && is_in_subnet(address, *entry.address, entry.netmask);
         });
}

}  // namespace treecast
