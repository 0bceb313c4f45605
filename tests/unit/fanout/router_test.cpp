#include "fanout/daemon/router.h"

#include <gmock/gmock.h>

#include "fixtures.h"

namespace treecast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Two sites of two racks of two members, all in the group. The sender is in the site of members 0 to 3.
class RouterTest : public testing::Test {
 protected:
  static constexpr uint32_t kPacketCount = 640;
  static constexpr uint32_t kPacketSize = 100;
  static constexpr TimePoint kStart{1s};

  RouterTest() {
    for (const NodeIndex node : tree_.member_nodes) router_.set_groups(node, {kTestGroup});
  }

  void configure_links(std::string_view text) { router_.set_config(parse_link_config(text, tree_)); }

  NodeIndex get_node(MemberIndex member) const {
    return member == kSenderIndex ? tree_.sender_node : tree_.member_nodes[member];
  }

  void send_packets(FanoutScope scope, MemberIndex origin = kSenderIndex, MemberIndex destination = 0) {
    received_.clear();
    const BatchRoute route{scope, kTestGroup,           Address::from_ipv4(0x7f000001, 1), get_node(origin),
                           {},    get_node(destination)};
    for (uint32_t number = 0; number < kPacketCount; number += 64) {
      const PacketBatch batch{route, kPacketSize, make_numbered_packets(number, 64, kPacketSize)};
      router_.submit_batch(kStart, std::make_shared<PacketBatch>(batch));
    }
  }

  const PacketNumbers& get_received(MemberIndex member) { return received_[get_node(member)]; }

  std::vector<MemberIndex> get_recipients() {
    std::vector<MemberIndex> members = make_number_range(0, tree_.member_nodes.size());
    std::erase_if(members, [&](MemberIndex member) { return get_received(member).empty(); });
    return members;
  }

  const LinkCounters& get_remote_site_counters() const {
    return router_.get_counters(tree_.nodes[LinkTree::kCoreNode].children[1], kDown).group;
  }

  LinkTree tree_ = build_link_tree(make_test_roster(2, 2, 2), 0);
  FanoutCounters counters_;
  std::map<NodeIndex, PacketNumbers> received_;
  Router router_{tree_, 1, counters_, [this](NodeIndex node, const SharedBatch& batch, PacketMask mask, TimePoint) {
                   append_packet_numbers(*batch, mask, received_[node]);
                 }};
};

TEST_F(RouterTest, GroupPacketCrossesEachLinkOnce) {
  send_packets(FanoutScope::kGroup);
  for (MemberIndex member = 0; member < 8; ++member)
    EXPECT_EQ(get_received(member), make_number_range(0, kPacketCount));
  EXPECT_EQ(get_remote_site_counters().delivered_bytes, kPacketCount * (kPacketSize + 28));
}

TEST_F(RouterTest, GroupPacketAvoidsLinksWithoutMembers) {
  for (MemberIndex member = 3; member < 8; ++member) router_.set_groups(get_node(member), {kTestGroup + 1});
  send_packets(FanoutScope::kGroup);
  EXPECT_THAT(get_recipients(), ElementsAre(0, 1, 2));
  EXPECT_EQ(get_remote_site_counters().offered_packets, 0);
}

TEST_F(RouterTest, IslandReceivesOnlyUnicastAndItsOwnSiteGroup) {
  configure_links("site.s1.down.group = false");
  send_packets(FanoutScope::kGroup);
  EXPECT_THAT(get_recipients(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(get_remote_site_counters().get_dropped_packets(), kPacketCount);
  send_packets(FanoutScope::kUnicast, 0, 5);
  EXPECT_THAT(get_recipients(), ElementsAre(5));
  send_packets(FanoutScope::kSiteGroup, 5);
  EXPECT_THAT(get_recipients(), ElementsAre(4, 6, 7));
}

TEST_F(RouterTest, SharedLinkDropsTheSamePacketsForEveryoneBehindIt) {
  configure_links("site.s1.loss = 0.2\nreceiver.m7.loss = 0.2");
  send_packets(FanoutScope::kGroup);
  const PacketNumbers& survivors = get_received(4);
  EXPECT_EQ(get_received(3).size(), kPacketCount);
  EXPECT_EQ(get_received(6), survivors);
  EXPECT_EQ(survivors.size(), get_remote_site_counters().delivered_packets);
  EXPECT_TRUE(std::includes(survivors.begin(), survivors.end(), get_received(7).begin(), get_received(7).end()));
  EXPECT_EQ(get_received(7).size(), router_.get_counters(get_node(7), kDown).group.delivered_packets);
  EXPECT_NEAR(get_received(7).size(), kPacketCount * 0.8 * 0.8, 50);
}

TEST_F(RouterTest, PartitionCanBeOneWay) {
  configure_links("receiver.m6.up.loss = 1");
  send_packets(FanoutScope::kUnicast, 6, kSenderIndex);
  EXPECT_THAT(received_, IsEmpty());
  send_packets(FanoutScope::kUnicast, kSenderIndex, 6);
  EXPECT_THAT(get_recipients(), ElementsAre(6));
}

TEST_F(RouterTest, DelaysAddAlongThePath) {
  configure_links("defaults.site.delay = '10ms'");
  send_packets(FanoutScope::kGroup);
  EXPECT_EQ(router_.poll(kStart + 19ms), kStart + 20ms);
  EXPECT_THAT(get_recipients(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(router_.poll(kStart + 20ms), kInfiniteFuture);
  EXPECT_EQ(get_received(7), make_number_range(0, kPacketCount));
}

TEST_F(RouterTest, RateAndJitterKeepTheOrder) {
  configure_links("sender.rate = '10mbit'\ndefaults.rack = {rate = '3mbit', jitter = '5ms'}");
  send_packets(FanoutScope::kGroup);
  router_.poll(kInfiniteFuture);
  EXPECT_EQ(get_received(7), make_number_range(0, kPacketCount));
}

TEST_F(RouterTest, FaultsAffectOnlyTheirOwnLink) {
  configure_links("receiver = {m0.corrupt = 1, m1.duplicate = 1, m2.reorder = 0.5}");
  send_packets(FanoutScope::kGroup);
  router_.poll(kInfiniteFuture);
  EXPECT_EQ(get_received(0), PacketNumbers(kPacketCount, kCorruptedPacket));
  EXPECT_EQ(get_received(1).size(), 2 * kPacketCount);
  EXPECT_NE(get_received(2), get_received(3));
  EXPECT_THAT(get_received(2), testing::WhenSorted(testing::ElementsAreArray(get_received(3))));
  EXPECT_EQ(get_received(3), make_number_range(0, kPacketCount));
}

}  // namespace
}  // namespace treecast
