#include <gtest/gtest.h>

#include <utility>

#include "sim/scale/scenario.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

TEST(RateControl, BusyHostsFillASharedLinkAfterItRecovers) {
  Scenario scenario{.faults = {"9s:link-rate:rack=0:10mbit", "24s:link-rate:rack=0:20mbit"}, .time_limit = 60s};
  scenario.transfer.content_size = 80'000'000;
  ClusterOptions& cluster = scenario.transfer.cluster;
  cluster.receiver_count = 12;
  cluster.mean_rack_size = 100;
  cluster.rack_rate = Rate::from_mbit(20);
  cluster.host_link.queue_size = 128 * kKiB;
  cluster.node.coalescing_interval = 12ms;
  const Json result = run_scenario(scenario);
  // The link needs 41.4 s for the data and its headers.
  EXPECT_LT(result["completion_s"]["max"], 43.5) << result;
  EXPECT_EQ(result["is_delivered"], true) << result;
}

Scenario create_slow_link_scenario(uint64_t content_size) {
  Scenario scenario{.time_limit = 30s};
  scenario.transfer.content_size = content_size;
  ClusterOptions& cluster = scenario.transfer.cluster;
  cluster.receiver_count = 4;
  cluster.host_link.rate = Rate::from_mbit(40);
  cluster.host_link.loss = 0.02;
  cluster.host_link.queue_size = 128'000;
  return scenario;
}

TEST(RateControl, GapsFromTheStartUpOvershootAreRepairedWithinASecond) {
  constexpr int kSeedCount = 10;
  Scenario scenario = create_slow_link_scenario(20'000'000);
  scenario.transfer.cluster.node.coalescing_interval = 10ms;
  double total_stall_seconds = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    scenario.transfer.cluster.seed = seed;
    total_stall_seconds += run_scenario(scenario)["longest_survivor_stall"]["duration_s"].get<double>();
  }
  EXPECT_LT(total_stall_seconds / kSeedCount, 1.0);
}

TEST(RateControl, PushMovesToRelayUnderStormControl) {
  Scenario scenario = create_slow_link_scenario(50'000'000);
  scenario.transfer.cluster.node.group_rate_limit = Rate::from_mbit(1);
  const Json result = run_scenario(scenario);
  EXPECT_EQ(result["is_delivered"], true) << result;
  // The link needs 11 s, and the group 400 s.
  EXPECT_LT(result["completion_s"]["max"], 20) << result;
}

TEST(RateControl, PushMovesToRelayIfAPolicerPassesUnicast) {
  const Json result =
      run_scenario(parse_scenario("--racks 4 --size 100MB --link-rate 100mbit --multicast-rate 10mbit"));
  // The link needs 9 s, and the group 80 s.
  EXPECT_LT(result["verdict_s"], 20) << result;
}

TEST(RateControl, GroupRunsAtTheRateOfMostCpuBoundHosts) {
  // The hosts carry about 700 Mbit/s, and the one of members 5 to 9 half of that.
  const Scenario scenario = parse_scenario(
      "--racks 6 --receivers-per-host 5 --size 700MB --mtu 59900 --queue 4MB --link-rate 10gbit --batch-interval 1ms "
      "--receive-buffer 32MiB --coalesce 1500us --cores 2 --link-cost 5s,10us --receive-cost 700ms,5us "
      "--storage-cost 700ms,150us --allocation-cost 8s,0s --wakeup-cost 100us --scheduling-delay 1ms "
      "--host-pauses 20ms,160ms --fault 0s:cpu-speed:node=5:50%");
  const Json result = run_scenario(scenario);
  EXPECT_EQ(result["is_delivered"], true) << result;
  EXPECT_LT(result["completion_s"]["p50"], 12) << result;
  EXPECT_LT(result["longest_uninterrupted_stall"]["duration_s"], 10) << result;
}

void expect_large_packets_after_a_failure(const std::string& head, int failed_round_count, int stripe_count) {
  for (const std::string path_mtu : {"9000", "8900"}) {
    Scenario scenario{.faults = {"0s:input-mtu:leaf:" + path_mtu, "2s:kill:" + head}, .time_limit = 5s};
    scenario.transfer.content_size = 100'000'000;
    ClusterOptions& cluster = scenario.transfer.cluster;
    cluster.receiver_count = 12;
    cluster.plan.stripe_count = stripe_count;
    cluster.host_link.rate = Rate::from_mbit(100);
    scenario.transfer.sender.announcement.max_packet_size = 9000;
    std::map<Token, int> probe_counts;
    Offset sent_end = 0;
    uint32_t min_payload_size = kMaxPacketSize;
    cluster.node.send_filters.emplace_back([&](const Transmission& transmission) {
      const auto* run = std::get_if<DataRun>(&transmission.content);
      if (run != nullptr && run->header.is_from_group) sent_end = run->header.offset;
      if (sent_end < 15'000'000) return true;
      if (run != nullptr && run->header.is_from_group) min_payload_size = std::min(min_payload_size, run->payload_size);
      const auto* message = std::get_if<Message>(&transmission.content);
      const auto* probe = message == nullptr ? nullptr : std::get_if<MtuProbe>(&message->body);
      // Drops the two large probes in the first `failed_round_count` rounds.
      return probe == nullptr || probe->packet_size <= kStandardPacketSize ||
             std::cmp_greater(++probe_counts[probe->child_token], 2 * failed_round_count);
    });
    const Json result = run_scenario(scenario);
    EXPECT_FALSE(probe_counts.empty()) << result;
    EXPECT_GT(min_payload_size, 8000) << path_mtu << " " << head;
  }
}

TEST(RateControl, UnfinishedProbesOfANewParentDoNotShrinkTheGroupsPackets) {
  for (const int stripe_count : {8, 1}) {
    SCOPED_TRACE(stripe_count);
    expect_large_packets_after_a_failure("root-head", kMaxMtuProbeCount / 2, stripe_count);
    expect_large_packets_after_a_failure("busiest-head", kMaxMtuProbeCount - 1, stripe_count);
  }
  expect_large_packets_after_a_failure("node=1", kMaxMtuProbeCount / 2, 1);
}

TEST(RateControl, EveryRelayedStripeLearnsAHighRandomLoss) {
  for (const uint32_t receiver_count : {4, 5, 6}) {
    Scenario scenario = create_slow_link_scenario(50'000'000);
    scenario.faults = {"0s:input-loss:node=1:15%"};
    scenario.transfer.cluster.receiver_count = receiver_count;
    scenario.transfer.cluster.data_path = DataPath::kRelay;
    scenario.transfer.sender.announcement.max_packet_size = 9000;
    const Json result = run_scenario(scenario);
    // The lossy link needs 12 s.
    EXPECT_LT(result["verdict_s"], 20) << result;
  }
}

TEST(RateControl, LiveDataDoesNotQueueUpInFrontOfASlowDisksBackfill) {
  const Json result = run_scenario(parse_scenario(
      "--cores 4 --batch-interval 1ms --coalesce 1ms --scheduling-delay 50us --receive-buffer 32MiB --seed 20949 "
      "--link-rate 145mbit --size 362MB --racks 3,9,6 --queue 128kB --shared-queue 252kB --rack-rtt 724us --loss 0.08% "
      "--unicast-racks 1 --fault 0s:disk-rate:node=15:44.5mbit --fault 0s:disk-rate:root-head=3:42.3mbit"));
  EXPECT_EQ(result["is_delivered"], true) << result;
  EXPECT_EQ(result["ejections"]["count"], 0) << result;
  EXPECT_LT(result["longest_uninterrupted_stall"]["duration_s"], 10) << result;
}

TEST(RateControl, GroupCarriesTheDataIfAllPathsHaveASmallerMtu) {
  const Json result = run_scenario(
      parse_scenario("--receivers 12 --link-rate 100mbit --size 50MB --mtu 9000 --fault 0s:input-mtu:all:1500"));
  EXPECT_GT(result["counters"]["group_bytes_received"], 12 * 45'000'000) << result;
}

}  // namespace
}  // namespace treecast::sim
