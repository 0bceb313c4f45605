#include <nlohmann/json.hpp>

#include "test_endpoint.h"
#include "treecast/error.h"

namespace treecast {
namespace {

using testing::ElementsAre;

/// Three members, each at its own loopback address.
class DaemonTest : public testing::Test {
 protected:
  DaemonTest() {
    SocketCounters counters;
    std::list<UdpSocket> reservations;
    const auto reserve_port = [&] {
      return reservations.emplace_back(SocketOptions{Address::from_ipv4(0, 0)}, counters).get_local_address().port;
    };
    for (Member& member : roster_.members) member.address.port = reserve_port();
    options_.listen_address = Address::from_ipv4(0x7f000001, reserve_port());
    sender_address_ = Address::from_ipv4(0x7f000001, reserve_port());
  }

  FanoutDaemon& start_daemon() { return network_.daemons.emplace_back(network_.loop, roster_, options_); }
  TestEndpoint& add_endpoint(const Address& address) {
    return network_.add_endpoint({address, "", options_.listen_address});
  }

  TestEndpoint& add_group_member(const Address& address) {
    TestEndpoint& receiver = add_endpoint(address);
    receiver.endpoint.join_group(channel_);
    return receiver;
  }

  /// Reads a value of the most recently started daemon.
  uint64_t get_statistic(const std::string& pointer) const {
    const FanoutDaemon& daemon = network_.daemons.back();
    const std::string text =
        format_statistics(daemon.collect_statistics(std::chrono::steady_clock::now()), daemon.get_link_tree());
    return nlohmann::json::parse(text).at(nlohmann::json::json_pointer(pointer));
  }

  void wait_for_statistic(const std::string& pointer, uint64_t expected) {
    ASSERT_TRUE(network_.run_until([&] { return get_statistic(pointer) == expected; })) << pointer;
  }

  /// Sends batches of one packet until one has reached each of `receivers` through shared memory.
  void wait_for_shared_delivery(TestEndpoint& sender, const std::vector<TestEndpoint*>& receivers) {
    wait_for_statistic("/group_members", receivers.size());
    for (int attempt = 0; attempt < 10'000; ++attempt) {
      const uint64_t count = get_statistic("/counters/shared_deliveries");
      sender.send_to_group(channel_, 0, 1);
      for (TestEndpoint* receiver : receivers) ASSERT_THAT(network_.wait_for_packets(*receiver, 1), ElementsAre(0));
      if (get_statistic("/counters/shared_deliveries") == count + receivers.size()) return;
    }
    FAIL() << "a receiver has not opened the shared memory";
  }

  Roster roster_ = make_test_roster(1, 1, 3);
  FanoutOptions options_;
  Address sender_address_;
  Channel channel_{.id = kTestGroup, .group = {GroupKind::kFanout}};
  TestNetwork network_;
};

TEST_F(DaemonTest, ThreadsDeliverExactlyTheCountedPacketsInOrder) {
  options_.thread_count = 2;
  start_daemon().set_link_config("receiver.m1.loss = 0.3");
  TestEndpoint& receiver = add_group_member(roster_.members[0].address);
  TestEndpoint& lossy_receiver = add_group_member(roster_.members[1].address);
  TestEndpoint& sender = add_endpoint(sender_address_);
  for (uint32_t number = 0; number < 128; number += 64) sender.send_to_group(channel_, number, 64);

  EXPECT_EQ(network_.wait_for_packets(receiver, 128), make_number_range(0, 128));
  EXPECT_EQ(receiver.last_source, sender_address_);
  EXPECT_EQ(get_statistic("/links/sender/up/group/offered_bytes"), 128 * (TestEndpoint::kPacketSize + 28));
  const uint64_t delivered_count = get_statistic("/links/receiver/m1/down/group/delivered_packets");
  const PacketNumbers numbers = network_.wait_for_packets(lossy_receiver, delivered_count);
  EXPECT_LT(delivered_count, 128);
  EXPECT_EQ(numbers.size(), delivered_count);
  EXPECT_TRUE(std::is_sorted(numbers.begin(), numbers.end()) && numbers.back() < 128);
}

TEST_F(DaemonTest, EachReceiverOfASharedBatchHasItsOwnLosses) {
  FanoutDaemon& daemon = start_daemon();
  TestEndpoint& receiver = add_group_member(roster_.members[0].address);
  TestEndpoint& lossy_receiver = add_group_member(roster_.members[1].address);
  TestEndpoint& sender = add_endpoint(sender_address_);
  wait_for_shared_delivery(sender, {&receiver, &lossy_receiver});
  const std::string pointer = "/links/receiver/m1/down/group/delivered_packets";
  const uint64_t earlier_count = get_statistic(pointer);
  daemon.set_link_config("receiver.m1.loss = 0.5");
  sender.send_to_group(channel_, 0, 64);

  EXPECT_EQ(network_.wait_for_packets(receiver, 64), make_number_range(0, 64));
  EXPECT_EQ(receiver.last_source, sender_address_);
  const uint64_t delivered_count = get_statistic(pointer) - earlier_count;
  EXPECT_LT(delivered_count, 64);
  EXPECT_EQ(network_.wait_for_packets(lossy_receiver, delivered_count).size(), delivered_count);
}

TEST_F(DaemonTest, PausedReceiverLosesOnlyItsOwnPacketsInOneRange) {
  constexpr uint32_t kBatchSize = 10;
  options_.ring_capacity = 16 * kBatchSize * TestEndpoint::kPacketSize + 1;
  start_daemon();
  TestEndpoint& receiver = add_group_member(roster_.members[0].address);
  TestEndpoint& paused_receiver = add_group_member(roster_.members[1].address);
  TestEndpoint& sender = add_endpoint(sender_address_);
  wait_for_shared_delivery(sender, {&receiver, &paused_receiver});
  GroupSockets& sockets = paused_receiver.endpoint.get_group_sockets();
  const auto send_while_paused = [&](uint32_t batch_count) {
    sockets.set_paused(channel_.id, true);
    for (uint32_t number = 0; number < batch_count * kBatchSize; number += kBatchSize) {
      sender.send_to_group(channel_, number, kBatchSize);
      EXPECT_EQ(network_.wait_for_packets(receiver, kBatchSize), make_number_range(number, number + kBatchSize));
    }
    EXPECT_TRUE(paused_receiver.received.empty());
    sockets.set_paused(channel_.id, false);
    EXPECT_LT(sockets.get_backlog_time(channel_.id), kInfiniteFuture);
    EXPECT_TRUE(network_.run_until([&] { return sockets.get_backlog_time(channel_.id) == kInfiniteFuture; }));
    return std::exchange(paused_receiver.received, {});
  };

  EXPECT_EQ(send_while_paused(15), make_number_range(0, 15 * kBatchSize));
  const PacketNumbers numbers = send_while_paused(40);
  ASSERT_THAT(numbers.size(), testing::AllOf(testing::Ge(2 * kBatchSize), testing::Le(4 * kBatchSize)));
  EXPECT_EQ(numbers, make_number_range(40 * kBatchSize - numbers.size(), 40 * kBatchSize));
  EXPECT_EQ(paused_receiver.endpoint.get_counters().kernel_drops, 40 - numbers.size() / kBatchSize);
}

TEST_F(DaemonTest, ReceiverOpensTheSharedMemoryOfARestartedDaemon) {
  start_daemon();
  TestEndpoint& receiver = add_group_member(roster_.members[0].address);
  wait_for_shared_delivery(add_endpoint(sender_address_), {&receiver});
  network_.endpoints.pop_back();
  network_.daemons.clear();
  start_daemon();
  wait_for_shared_delivery(add_endpoint(sender_address_), {&receiver});
}

TEST_F(DaemonTest, UnicastWaitsForALateDaemonInsteadOfBypassingIt) {
  TestEndpoint& receiver = add_endpoint(roster_.members[0].address);
  TestEndpoint& sender = add_endpoint(sender_address_);
  sender.endpoint.send_message({.address = receiver.address}, make_numbered_packets(7, 1, 8));
  EXPECT_FALSE(sender.send_packets({.address = receiver.address}, 0, 1));
  const TimePoint now = std::chrono::steady_clock::now();
  for (TestEndpoint& entry : network_.endpoints) entry.endpoint.flush(now);

  options_.carries_unicast = true;
  start_daemon();
  EXPECT_THAT(network_.wait_for_packets(receiver, 1), ElementsAre(7));
  EXPECT_EQ(get_statistic("/links/receiver/m0/down/unicast/delivered_packets"), 1);
}

TEST_F(DaemonTest, UnicastIsDirectUnlessTheDaemonCarriesIt) {
  start_daemon();
  TestEndpoint& receiver = add_endpoint(roster_.members[0].address);
  add_endpoint(sender_address_).endpoint.send_message({.address = receiver.address}, make_numbered_packets(7, 1, 8));
  EXPECT_THAT(network_.wait_for_packets(receiver, 1), ElementsAre(7));
  EXPECT_EQ(get_statistic("/links/sender/up/unicast/offered_packets"), 0);
}

TEST_F(DaemonTest, UnicastIsDirectIfNoDaemonRepliesWithinFiveSeconds) {
  TestEndpoint& receiver = add_endpoint(roster_.members[0].address);
  TestEndpoint& sender = add_endpoint(sender_address_);
  TimePoint now{};
  while (now < TimePoint(1min) && !sender.send_packets({.address = receiver.address}, 0, 1))
    now = sender.endpoint.flush(now);
  EXPECT_TRUE(now >= TimePoint(5s) && now < TimePoint(6s));
  EXPECT_THAT(network_.wait_for_packets(receiver, 1), ElementsAre(0));
}

TEST_F(DaemonTest, WildcardReceiverIsIdentifiedByItsPort) {
  options_.carries_unicast = true;
  start_daemon();
  TestEndpoint& sender = add_endpoint(Address::from_ipv4(0, sender_address_.port));
  TestEndpoint& receiver = add_endpoint(Address::from_ipv4(0, roster_.members[2].address.port));
  receiver.endpoint.send_message({.address = sender_address_}, make_numbered_packets(1, 1, 8));
  EXPECT_THAT(network_.wait_for_packets(sender, 1), ElementsAre(1));
  EXPECT_EQ(sender.last_source, roster_.members[2].address);
  EXPECT_TRUE(sender.send_packets({.address = sender.last_source}, 2, 2));
  EXPECT_THAT(network_.wait_for_packets(receiver, 2), ElementsAre(2, 3));
  EXPECT_EQ(get_statistic("/links/sender/down/unicast/delivered_packets"), 1);
}

TEST_F(DaemonTest, MembershipSurvivesADaemonRestartAndEndsOnLeave) {
  start_daemon();
  TestEndpoint& receiver = add_group_member(roster_.members[0].address);
  wait_for_statistic("/group_members", 1);
  network_.daemons.clear();
  start_daemon();
  wait_for_statistic("/group_members", 1);
  add_endpoint(sender_address_).send_to_group(channel_, 0, 1);
  EXPECT_THAT(network_.wait_for_packets(receiver, 1), ElementsAre(0));
  receiver.endpoint.leave_group(channel_);
  wait_for_statistic("/group_members", 0);
}

TEST_F(DaemonTest, SilentEndpointExpires) {
  FanoutDaemon& daemon = start_daemon();
  add_group_member(roster_.members[0].address);
  wait_for_statistic("/group_members", 1);
  daemon.poll(std::chrono::steady_clock::now() + 11s);
  EXPECT_EQ(get_statistic("/group_members") + get_statistic("/endpoints"), 0);
}

TEST_F(DaemonTest, InvalidAndUnroutableDatagramsAreCounted) {
  options_.carries_unicast = true;
  start_daemon();
  const Bytes datagram = make_numbered_packets(0, 1, 8);
  network_.add_endpoint({roster_.members[0].address})
      .endpoint.send_message({.address = options_.listen_address}, datagram);
  add_endpoint(sender_address_).endpoint.send_message({.address = roster_.members[0].address}, datagram);
  wait_for_statistic("/counters/invalid_datagrams", 1);
  wait_for_statistic("/counters/unroutable_packets", 1);
}

TEST_F(DaemonTest, FanoutGroupWithoutADaemonAddressIsIgnored) {
  TestEndpoint& receiver = network_.add_endpoint({roster_.members[0].address});
  receiver.endpoint.join_group(channel_);
  receiver.send_to_group(channel_, 0, 1);
  receiver.send_packets({.address = receiver.address}, 1, 1);
  EXPECT_THAT(network_.wait_for_packets(receiver, 1), ElementsAre(1));
}

TEST_F(DaemonTest, UnknownSenderSiteIsRefused) {
  options_.sender_site = "absent";
  EXPECT_THROW(start_daemon(), UsageError);
}

TEST_F(DaemonTest, ForestDeliversToEveryMachine) {
  options_.uses_forest = true;
  options_.forest_mtu = kMinPacketSize;
  options_.resequencing_timeout = 1s;
  TestEndpoint& sender = add_endpoint(sender_address_);
  std::vector<TestEndpoint*> receivers;
  for (const Member& member : roster_.members) {
    options_.listen_address.ip = member.address.ip;
    start_daemon();
    receivers.push_back(&add_group_member(member.address));
  }
  int turn_count = 0;  // Each turn of the loop moves a subscription by one hop.
  ASSERT_TRUE(network_.run_until([&] { return ++turn_count > 20; }));

  for (uint32_t number = 0; number < 64 * kForestStripeCount; number += 64) {
    sender.send_to_group(channel_, number, 64);
    for (TestEndpoint* receiver : receivers) {
      ASSERT_EQ(network_.wait_for_packets(*receiver, 64), make_number_range(number, number + 64));
      EXPECT_EQ(receiver->last_source, sender_address_);
    }
  }
}

}  // namespace
}  // namespace treecast
