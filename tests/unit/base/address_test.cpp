#include "base/address.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/host_port.h"
#include "usage_error_matcher.h"

namespace treecast {
namespace {

using IpBytes = std::array<uint8_t, 16>;

TEST(Address, DistinguishesTheFamilies) {
  const Address ipv4 = Address::from_ipv4(0x7f000001, 80);
  EXPECT_EQ(Address::parse_ip("127.0.0.1", 80), ipv4);
  EXPECT_EQ(Address::parse_ip("::ffff:127.0.0.1", 80), ipv4);
  EXPECT_EQ(ipv4.to_string(), "127.0.0.1:80");
  EXPECT_EQ(ipv4.get_header_size(), 28U);
  const Address ipv6 = Address::parse_ip("0:0::1", 80).value();
  EXPECT_EQ(ipv6.to_string(), "[::1]:80");
  EXPECT_EQ(ipv6.get_header_size(), 48U);
}

TEST(Address, ParsesOnlyNumericAddresses) {
  for (const char* text : {"", "localhost", "127.1", "127.0.0.256", "127.0.0.1:80", "[::1]"}) {
    EXPECT_FALSE(Address::parse_ip(text, 80)) << text;
  }
}

RC_GTEST_PROP(Address, TextFormRoundTrips, (const IpBytes& ipv6, uint32_t ipv4, uint16_t port)) {
  for (const Address address : {Address{ipv6, port}, Address::from_ipv4(ipv4, port)}) {
    const HostPort parts = split_host_port(address.to_string());
    RC_ASSERT(Address::parse_ip(parts.host, parts.port) == address);
  }
}

TEST(HostPort, AppliesTheDefaultPort) {
  EXPECT_EQ(split_host_port("node-1.east"), (HostPort{"node-1.east", 7400}));
  EXPECT_EQ(split_host_port("node", 9), (HostPort{"node", 9}));
  EXPECT_EQ(split_host_port("node:0"), (HostPort{"node", 0}));
  EXPECT_EQ(split_host_port("::1"), (HostPort{"::1", 7400}));
  EXPECT_EQ(split_host_port("[::1]"), (HostPort{"::1", 7400}));
}

TEST(HostPort, RejectsMalformedText) {
  for (const char* text : {"node:", "node:65536", "node:-1", "node:80x", "[::1]:"}) {
    EXPECT_USAGE_ERROR(split_host_port(text), "the port is not");
  }
  for (const char* text : {"", ":80", "[::1", "[::1]80", "a:b:c", "two words", "127.1", "127.0.0.01", "7400"}) {
    EXPECT_USAGE_ERROR(split_host_port(text), "the host is neither");
  }
}

TEST(HostPort, ResolvesNamesAndNumericAddresses) {
  EXPECT_EQ(resolve_address("localhost").to_string(), "127.0.0.1:7400");
  EXPECT_EQ(resolve_address("[::1]:9").to_string(), "[::1]:9");
}

}  // namespace
}  // namespace treecast
