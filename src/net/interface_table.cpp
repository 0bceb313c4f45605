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

}  // namespace

InterfaceTable::InterfaceTable() {
  ifaddrs* first_entry = nullptr;
  check_system_call(getifaddrs(&first_entry), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first_entry, freeifaddrs);
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    const auto has_flag = [&](unsigned flag) { return (entry->ifa_flags & flag) != 0; };
    entries_.push_back({{entry->ifa_name, has_flag(IFF_UP), has_flag(IFF_RUNNING)},
                        has_flag(IFF_LOOPBACK),
                        convert_address(entry->ifa_addr)});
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

}  // namespace treecast
