#include "../net/network_namespace.h"
#include "test_endpoint.h"
#include "treecast/error.h"

namespace treecast {
namespace {

using testing::ElementsAre;

struct IpVersion {
  std::string wildcard;
  std::string network_prefix;
  std::string group_prefix;
};

class MulticastTest : public NetworkNamespaceTest, public testing::WithParamInterface<bool> {
 protected:
  Address get_host_address(int host) const {
    return Address::parse_ip(version_.network_prefix + std::to_string(host), 0).value();
  }
  Address get_wildcard_address(uint16_t port) const { return Address::parse_ip(version_.wildcard, port).value(); }

  Channel make_channel(TransferId id, int group, GroupKind kind = GroupKind::kMulticast) const {
    return {.id = id,
            .sender_address = get_host_address(1),
            .group = {kind, Address::parse_ip(version_.group_prefix + std::to_string(group), 7400).value()}};
  }

  IpVersion version_ = GetParam() ? IpVersion{"::", "fd77::", "ff35::"} : IpVersion{"0.0.0.0", "10.201.0.", "232.1.1."};
  TestNetwork network_;
};
INSTANTIATE_TEST_SUITE_P(UsesIpv6, MulticastTest, testing::Bool());

TEST_P(MulticastTest, InterfaceComesFromNameListenAddressOrRoute) {
  const Channel channel = make_channel(1, 1);
  network_.add_endpoint({get_wildcard_address(channel.group.address.port), "test0"});
  network_.add_endpoint({get_host_address(1)});
  network_.add_endpoint({get_wildcard_address(0)});
  for (TestEndpoint& receiver : network_.endpoints) receiver.endpoint.join_group(channel);
  for (TestEndpoint& sender : network_.endpoints) {
    sender.send_to_group(channel, 0, 3);
    for (TestEndpoint& receiver : network_.endpoints) {
      ASSERT_THAT(network_.wait_for_packets(receiver, 3), ElementsAre(0, 1, 2));
      EXPECT_EQ(receiver.last_source, (Address{get_host_address(1).ip, sender.address.port}));
    }
  }
}

TEST_P(MulticastTest, ReceivesEachJoinedGroupOnceAndNoOther) {
  const std::array transfers{make_channel(1, 1), make_channel(2, 1), make_channel(3, 2)};
  TestEndpoint& sender = network_.add_endpoint({get_host_address(1)});
  TestEndpoint& receiver = network_.add_endpoint({get_wildcard_address(7400)});
  for (const Channel& transfer : transfers) receiver.endpoint.join_group(transfer);
  sender.endpoint.join_group(transfers[2]);
  sender.send_to_group(transfers[0], 0, 2);
  EXPECT_THAT(network_.wait_for_packets(receiver, 2), ElementsAre(0, 1));

  receiver.endpoint.leave_group(transfers[0]);
  receiver.endpoint.leave_group(transfers[2]);
  sender.send_to_group(transfers[2], 2, 1);
  EXPECT_THAT(network_.wait_for_packets(sender, 1), ElementsAre(2));
  sender.send_to_group(transfers[1], 3, 1);
  EXPECT_THAT(network_.wait_for_packets(receiver, 1), ElementsAre(3));
}

TEST_P(MulticastTest, SourceSpecificGroupExcludesOtherSources) {
  run_command("ip address add 10.201.0.3/24 dev test0 && ip address add fd77::3/64 dev test0 nodad");
  const Channel channel = make_channel(1, 1, GroupKind::kSourceSpecificMulticast);
  TestEndpoint& receiver = network_.add_endpoint({get_host_address(1)});
  TestEndpoint& other_source = network_.add_endpoint({get_host_address(3)});
  receiver.endpoint.join_group(channel);
  other_source.endpoint.join_group(make_channel(1, 1));
  other_source.send_to_group(channel, 0, 1);
  EXPECT_THAT(network_.wait_for_packets(other_source, 1), ElementsAre(0));
  network_.add_endpoint({channel.sender_address}).send_to_group(channel, 1, 1);
  EXPECT_THAT(network_.wait_for_packets(receiver, 1), ElementsAre(1));
}

TEST_P(MulticastTest, RemoteFanoutAddressIsRefused) {
  EXPECT_THROW(network_.add_endpoint({get_host_address(1), "", get_host_address(2)}), UsageError);
}

}  // namespace
}  // namespace treecast
