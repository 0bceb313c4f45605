#include "base/address.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace treecast {
namespace {

constexpr std::array<uint8_t, 12> kIpv4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

Address Address::from_ipv4(uint32_t host_order_ip, uint16_t port) {
  Address address{.port = port};
  const uint32_t network_order_ip = htonl(host_order_ip);
  std::copy(kIpv4Prefix.begin(), kIpv4Prefix.end(), address.ip.begin());
  std::memcpy(&address.ip[kIpv4Prefix.size()], &network_order_ip, sizeof network_order_ip);
  return address;
}

std::optional<Address> Address::parse_ip(const std::string& text, uint16_t port) {
  if (in_addr ipv4{}; inet_pton(AF_INET, text.c_str(), &ipv4) == 1) return from_ipv4(ntohl(ipv4.s_addr), port);
  if (Address address{.port = port}; inet_pton(AF_INET6, text.c_str(), address.ip.data()) == 1) return address;
  return std::nullopt;
}

bool Address::is_ipv4() const { return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), ip.begin()); }

std::string Address::format_ip() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return is_ipv4() ? inet_ntop(AF_INET, &ip[kIpv4Prefix.size()], text.data(), text.size())
                   : inet_ntop(AF_INET6, ip.data(), text.data(), text.size());
}

std::string Address::to_string() const {
  return is_ipv4() ? fmt::format("{}:{}", format_ip(), port) : fmt::format("[{}]:{}", format_ip(), port);
}

}  // namespace treecast
