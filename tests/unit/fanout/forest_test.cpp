#include "fanout/forest/forest.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "fanout/daemon/router.h"
#include "fixtures.h"

namespace treecast {
namespace {

constexpr uint32_t kRackSize = 5;
constexpr uint32_t kSiteSize = 4 * kRackSize;
constexpr uint32_t kMachineCount = 3 * kSiteSize;
constexpr uint32_t kPacketsPerBatch = 4;
constexpr uint32_t kPacketSize = 548;  // Fills an IP packet of the forest's MTU.

/// Daemons with one member each, on a network with 1 to 5 ms of delay, in virtual time.
class ForestTest : public testing::Test {
 protected:
  struct Machine {
    FanoutCounters counters;
    std::optional<Router> router;
    std::optional<Forest> forest;
    PacketNumbers received;
    std::vector<TimePoint> release_times;
  };
  struct Datagram {
    MachineIndex source;
    MachineIndex destination;
    Bytes bytes;
  };

  ForestTest() {
    for (MachineIndex index = 0; index < kMachineCount; ++index) start_machine(index);
    advance_time(100ms);
  }

  ForestPlan build_plan(MachineIndex index) const {
    return build_forest_plan(roster_, 0, roster_.members[index].address);
  }

  void start_machine(MachineIndex index) {
    Machine& machine = machines_[index];
    machine.router.emplace(tree_, 1, machine.counters,
                           [&machine](NodeIndex, const SharedBatch& batch, PacketMask mask, TimePoint) {
                             append_packet_numbers(*batch, mask, machine.received);
                             machine.release_times.push_back(batch->release_time.value());
                           });
    machine.router->set_groups(tree_.member_nodes[index], {kTestGroup});
    machine.forest.emplace(build_plan(index), ForestParameters{.mtu = kMinPacketSize}, now_, machine.counters,
                           std::bind_front(&ForestTest::transmit_output, this, index),
                           std::bind_front(&Router::submit_batch, &*machine.router));
    machine.forest->set_local_groups({kTestGroup});
  }

  void transmit_output(MachineIndex source, const Output& output) {
    const MachineIndex destination = output.destination.ip.back() - 1;
    // Each pair of machines has its own constant delay.
    const TimePoint arrival_time = now_ + 1ms * (1 + (source * 7 + destination * 3) % 5) + sleep_time_;
    for (uint32_t index = 0; index < output.batch->get_packet_count(); ++index) {
      const ByteView datagram = output.batch->get_packets(index, 1);
      EXPECT_LE(datagram.size(), kPacketSize);
      if (std::bernoulli_distribution(network_loss_)(random_)) continue;
      if (source / kSiteSize != destination / kSiteSize) site_input_sizes_[destination / kSiteSize] += datagram.size();
      network_.emplace(arrival_time, Datagram{source, destination, Bytes(datagram.begin(), datagram.end())});
    }
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (; !network_.empty() && network_.begin()->first <= now_; network_.erase(network_.begin())) {
        auto& [source, destination, bytes] = network_.begin()->second;
        if (!machines_.contains(destination)) continue;
        const Address& address = roster_.members[source].address;
        EXPECT_TRUE(
            machines_[destination].forest->handle_datagram(now_, sleep_time_, address, decode_envelope(bytes).value()));
      }
      for (auto& [index, machine] : machines_) {
        machine.forest->poll(now_);
        machine.router->poll(now_ + machine.forest->get_clock_lead());
      }
    }
  }

  /// Sends a batch every 2 ms, waits for the last to arrive, and returns the numbers of the packets.
  PacketNumbers send_packets(MachineIndex origin, Duration duration = 400ms, FanoutScope scope = FanoutScope::kGroup) {
    for (auto& [index, machine] : machines_) machine.received.clear();
    site_input_sizes_ = {};
    const NodeIndex node = scope == FanoutScope::kGroup ? tree_.sender_node : tree_.member_nodes[origin];
    const uint32_t packet_count = duration / 2ms * kPacketsPerBatch;
    for (uint32_t number = 0; number < packet_count; number += kPacketsPerBatch) {
      machines_.at(origin).forest->originate_batch(now_, 0s, {scope, kTestGroup, roster_.members[origin].address, node},
                                                   kPacketSize,
                                                   make_numbered_packets(number, kPacketsPerBatch, kPacketSize));
      advance_time(2ms);
    }
    advance_time(200ms);
    return make_number_range(0, packet_count);
  }

  void expect_delivery_to_all(MachineIndex origin) {
    const PacketNumbers expected = send_packets(origin);
    for (const auto& [index, machine] : machines_) ASSERT_EQ(machine.received, expected) << "machine " << index;
    // At this MTU, the forest's headers add 12%.
    for (const uint64_t size : site_input_sizes_) EXPECT_LT(size, 1.2 * expected.size() * kPacketSize);
  }

  Roster roster_ = make_test_roster(3, kSiteSize / kRackSize, kRackSize);
  LinkTree tree_ = build_link_tree(roster_, 0);
  TimePoint now_{1h};
  std::map<MachineIndex, Machine> machines_;
  std::multimap<TimePoint, Datagram> network_;
  std::array<uint64_t, 3> site_input_sizes_{};
  double network_loss_ = 0;
  Duration sleep_time_{};  ///< Each datagram waits this long in the socket of its destination.
  std::mt19937 random_{1};
};

TEST_F(ForestTest, DeliversInOrderWithBalancedLoad) {
  expect_delivery_to_all(0);
  const double copy_size = machines_[0].received.size() * kPacketSize * 1.2;
  for (const auto& [index, machine] : machines_) {
    EXPECT_LT(machine.counters.forest_bytes_sent, (index == 0 ? 2.3 : 1.3) * copy_size);
    EXPECT_EQ(machine.counters.forest_timeouts + machine.counters.forest_reroutes, 0);
  }
}

TEST_F(ForestTest, ReleaseTimesExcludeTheSleepOfAllDaemonsOnThePath) {
  const auto measure_release_delays = [&] {
    for (auto& [index, machine] : machines_) machine.release_times.clear();
    const TimePoint start_time = now_;
    expect_delivery_to_all(0);
    std::vector<int64_t> delays_us;
    for (const auto& [index, machine] : machines_) {
      for (const TimePoint time : machine.release_times) delays_us.push_back((time - start_time) / 1us);
    }
    return delays_us;
  };
  const std::vector<int64_t> expected_delays_us = measure_release_delays();
  sleep_time_ = 3ms;
  EXPECT_EQ(measure_release_delays(), expected_delays_us);
}

TEST_F(ForestTest, SiteGroupStaysInItsSite) {
  const MachineIndex origin = kSiteSize + 3;
  const PacketNumbers numbers = send_packets(origin, 400ms, FanoutScope::kSiteGroup);
  for (const auto& [index, machine] : machines_) {
    EXPECT_EQ(machine.received, index / kSiteSize == 1 && index != origin ? numbers : PacketNumbers{});
  }
  EXPECT_THAT(site_input_sizes_, testing::Each(testing::Lt(0.02 * numbers.size() * kPacketSize)));
}

TEST_F(ForestTest, SiteWithoutMembersReceivesNoData) {
  for (MachineIndex index = kSiteSize; index < kMachineCount; ++index) machines_[index].forest->set_local_groups({});
  advance_time(50ms);
  const PacketNumbers numbers = send_packets(0);
  EXPECT_EQ(machines_[1].received, numbers);
  EXPECT_LT(site_input_sizes_[1] + site_input_sizes_[2], 0.02 * numbers.size() * kPacketSize);
}

TEST_F(ForestTest, RoutesAroundDeadRootsAndRackWithinTwoSeconds) {
  const std::vector<MachineIndex> roots = build_plan(0).stripes[0].site_roots;
  std::set<MachineIndex> failed_machines{roots[0], roots[1], build_plan(kSiteSize).stripes[1].site_roots[0]};
  for (MachineIndex index = 0; index < kRackSize; ++index) failed_machines.insert(2 * kSiteSize + index);
  const MachineIndex origin = roots.back();

  for (const MachineIndex index : failed_machines) machines_.erase(index);
  send_packets(origin, 1600ms);
  expect_delivery_to_all(origin);

  for (const MachineIndex index : failed_machines) start_machine(index);
  advance_time(1s);
  expect_delivery_to_all(origin);
}

TEST_F(ForestTest, SharedLinkDropsTheSamePacketsOnEveryMachineBehindIt) {
  const LinkConfig config = parse_link_config(R"(
    site.s1 = {loss = 0.1, burst_length = 6}
    rack."s2/r0" = {rate = "5mbit", queue = "20kB"})",
                                              tree_);
  for (auto& [index, machine] : machines_) machine.router->set_config(config);
  const PacketNumbers numbers = send_packets(0, 1s);

  const PacketNumbers& lossy_site = machines_[kSiteSize].received;
  const PacketNumbers& congested_rack = machines_[2 * kSiteSize].received;
  EXPECT_THAT(lossy_site.size(), testing::AllOf(testing::Gt(numbers.size() / 2), testing::Lt(numbers.size())));
  EXPECT_NEAR(congested_rack.size(), (5e6 / 8 + 20'000) / kMinPacketSize, 10);
  for (const auto& [index, machine] : machines_) {
    const bool is_congested = index / kRackSize == 2 * kSiteSize / kRackSize;
    EXPECT_EQ(machine.received, index / kSiteSize == 1 ? lossy_site : is_congested ? congested_rack : numbers) << index;
  }
}

TEST_F(ForestTest, LostFragmentLosesOnlyItsOwnPackets) {
  network_loss_ = 0.005;
  const size_t packet_count = send_packets(0).size();
  for (const auto& [index, machine] : machines_) {
    EXPECT_THAT(machine.received, testing::Each(testing::Lt(packet_count)));
    EXPECT_TRUE(std::is_sorted(machine.received.begin(), machine.received.end()));
    EXPECT_GT(machine.received.size(), 0.85 * packet_count);
  }
  EXPECT_LT(machines_[kMachineCount - 1].received.size(), packet_count);
}

}  // namespace
}  // namespace treecast
