#include "net/route_table.h"

#include <arpa/inet.h>

#include "network_namespace.h"

namespace treecast {
namespace {

using RouteTableTest = NetworkNamespaceTest;

bool is_on_link(const std::string& ip) {
  Address address;
  const bool is_ipv6 = ip.find(':') != std::string::npos;
  EXPECT_EQ(inet_pton(AF_INET6, (is_ipv6 ? ip : "::ffff:" + ip).c_str(), address.ip.data()), 1);
  return RouteTable().is_on_link(address);
}

TEST_F(RouteTableTest, OnlyOtherHostsOfASubnetAreOnLink) {
  for (const char* ip : {"10.201.0.9", "fd77::9"}) EXPECT_TRUE(is_on_link(ip)) << ip;
  for (const char* ip : {"10.201.0.1", "fd77::1", "127.0.0.2", "::1", "10.202.0.9", "fd78::9"})
    EXPECT_FALSE(is_on_link(ip)) << ip;
}

TEST_F(RouteTableTest, RouteWithoutAGatewayIsOnLinkOutsideTheSubnets) {
  run_command("ip route add 10.202.0.0/16 dev test0 && ip route add fd78::/64 dev test0");
  for (const char* ip : {"10.202.0.9", "fd78::9"}) EXPECT_TRUE(is_on_link(ip)) << ip;
}

TEST_F(RouteTableTest, RouteWithAGatewayIsNotOnLinkInsideASubnet) {
  run_command(
      "ip route add 10.201.0.128/25 via 10.201.0.2 && ip route add 10.202.0.0/16 via inet6 fd77::2 && "
      "ip route add fd77::100/120 via fd77::2");
  for (const char* ip : {"10.201.0.200", "10.202.0.9", "fd77::109"}) EXPECT_FALSE(is_on_link(ip)) << ip;
}

TEST_F(RouteTableTest, InterfaceWithoutArpHasNoOnLinkHosts) {
  run_command("ip link set test0 arp off");
  EXPECT_FALSE(is_on_link("10.201.0.9"));
}

}  // namespace
}  // namespace treecast
