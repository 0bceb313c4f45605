#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>

namespace treecast {

/// An IP address and a UDP port. IPv4 addresses are stored in IPv4-mapped form (::ffff:a.b.c.d).
struct Address {
  std::array<uint8_t, 16> ip{};
  uint16_t port = 0;

  /// `host_order_ip` is 0x7f000001 for 127.0.0.1.
  static Address from_ipv4(uint32_t host_order_ip, uint16_t port);
  /// Parses a numeric IPv4 or IPv6 address without brackets or port.
  static std::optional<Address> parse_ip(const std::string& text, uint16_t port);

  bool is_ipv4() const;
  std::string format_ip() const;
  /// Returns "a.b.c.d:port" or "[v6]:port".
  std::string to_string() const;
  /// Size of the IP and UDP headers of a datagram sent to this address.
  uint32_t get_header_size() const { return is_ipv4() ? 28 : 48; }

  auto operator<=>(const Address&) const = default;
  void visit_fields(auto& visit) { visit(ip, port); }
};

}  // namespace treecast
