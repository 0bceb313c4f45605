#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/scale/scenario.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

constexpr double kMaxStallSeconds = 10;

/// Runs until every member that no fault targets is complete, and expects none of those to stall or to be ejected.
Json check_survivors(const std::string& options) {
  SCOPED_TRACE(options);
  Scenario scenario = parse_scenario(options);
  scenario.ends_with_survivors = true;
  Json result = run_scenario(scenario);
  EXPECT_EQ(result["survivor_completion_s"]["incomplete_count"], 0);
  EXPECT_LE(result["longest_survivor_stall"]["duration_s"], kMaxStallSeconds);
  EXPECT_EQ(result["ejections"]["count"], 0);
  return result;
}

void check_small_fleets(std::string_view faults) {
  for (const std::string_view racks : {"6,2/4,4", "8/4,4", "5,5,5"}) {
    for (const std::string_view data_path : {"relay", "multicast"}) {
      check_survivors(
          fmt::format("--racks {} --data-path {} --size 20MB --max-rate 20mbit --time-limit 25s "
                      "--fault 0s:output-loss:sender:0.5% {}",
                      racks, data_path, faults));
    }
  }
}

/// Two stripes and little data keep the simulation of 5,000 members short.
void check_large_fleet(std::string_view options) {
  const Json result = check_survivors(fmt::format(
      "--receivers 5000 --sites 3 --stripes 2 --data-path relay --mtu 9000 --coalesce 5ms --time-limit 15s {}",
      options));
  EXPECT_LE(result["sender"]["packets_received_per_s"]["max_1s"], 500);
}

TEST(RackFault, PartitionFromTheSenderStallsNoOtherRack) {
  check_small_fleets("1s:block-from-sender:root-rack=0");
  check_small_fleets("1s:block-to-sender:root-rack=0");
}

TEST(RackFault, RootsThatSendButDoNotReceiveStallNoOtherRack) { check_small_fleets("1s:block-input:root-rack=0"); }

TEST(RackFault, RootsWithHungDisksStallNoOtherRack) { check_small_fleets("1s:disk-rate:root-rack=0:1kbit"); }

TEST(LargeFleet, RackWithoutAPathToTheSenderStallsNoOtherRack) {
  check_large_fleet(
      "--size 3MB --max-rate 20mbit --fault 1s:block-from-sender:root-rack=0 1s:block-to-sender:root-rack=0");
}

TEST(LargeFleet, RackWithHungDisksStallsNoOtherRack) {
  check_large_fleet("--size 16MB --max-rate 30mbit --fault 0s:disk-rate:root-rack=0:1kbit");
}

TEST(ThrottledHead, StallsNoChildInAPushOfFewFrames) {
  for (int node = 0; node < 12; ++node) {
    for (const int rate_kbit : {600, 800}) {
      check_survivors(
          fmt::format("--racks 2,2/2,2/2,2 --stripes 4 --data-path relay --size 900kB --max-rate 8mbit "
                      "--batch-interval 1ms --time-limit 30s "
                      "--fault 0s:input-link-rate:node={0}:{1}kbit 0s:input-queue:node={0}:20kB",
                      node, rate_kbit));
    }
  }
}

TEST(RackFault, RootsBehindASlowLinkDoNotSetTheRate) {
  const Json result = check_survivors(
      "--racks 6,2/4,4 --size 50MB --max-rate 20mbit --data-path relay --time-limit 50s "
      "--fault 2s:link-rate:root-rack=0:500kbit");
  EXPECT_LT(result["survivor_completion_s"]["max"], 38);
}

TEST(LossyLink, RateFloorEjectsOnlyAMemberWhoseOwnLinkIsLossy) {
  for (const auto& [target, expected_count] : {std::pair{"node=2:45%", 1}, {"site=1:35%", 0}, {"site=1:45%", 0}}) {
    for (const std::string_view data_path : {"relay", "multicast"}) {
      const Json result = run_scenario(parse_scenario(
          fmt::format("--racks 5/4 --batch-interval 1ms --site-rtt 2ms --data-path {} --size 60MB --max-rate 16mbit "
                      "--min-rate 12mbit --time-limit 20s --fault 0s:input-loss:{}",
                      data_path, target)));
      EXPECT_EQ(result["ejections"]["count"], expected_count) << target << ", " << data_path;
    }
  }
}

TEST(LossyLink, MemberIsEjectedUnlessItConfirmsAtTheFloor) {
  constexpr MemberIndex kMember = 2;
  constexpr Duration kDuration = 20s;
  for (const std::string_view data_path : {"relay", "multicast"}) {
    Scenario scenario = parse_scenario(
        fmt::format("--racks 5/4 --batch-interval 1ms --site-rtt 2ms --data-path {} --size 60MB --max-rate 16mbit "
                    "--min-rate 12mbit --time-limit 5s --fault 0s:input-loss:node={}:35%",
                    data_path, kMember));
    VirtualTransfer transfer(scenario.transfer);
    run_scenario(scenario, transfer);
    const Offset start_offset = transfer.get_sender()->get_record(kMember).confirmed_end;
    scenario.faults.clear();
    scenario.time_limit += kDuration;
    const Json result = run_scenario(scenario, transfer);
    const MemberRecord& record = transfer.get_sender()->get_record(kMember);
    EXPECT_EQ(result["ejections"]["survivor_count"], 0) << data_path;
    if (record.is_ejected()) continue;
    EXPECT_GE(Rate::from_bytes(record.confirmed_end - start_offset, kDuration).to_mbit(), 12) << data_path;
  }
}

TEST(AdoptionLimit, EverySiteContinuesFromTheSenderWithoutAnotherParent) {
  const Scenario scenario = parse_scenario(
      "--racks 1/2/2/2/2/2/2 --size 30MB --max-rate 10mbit --no-chain-sites --data-path relay --eject-after 15s "
      "--time-limit 60s --fault 2s:kill:site=0");
  VirtualTransfer transfer(scenario.transfer);
  for (uint32_t site = 1; site <= 6; ++site) {
    RangeSet other_sites{{0, transfer.cluster.get_site(0).nodes.begin}};
    other_sites.erase(transfer.cluster.get_site(site).nodes);
    transfer.cluster.get_network().add_partition({transfer.cluster.get_site(site).nodes}, other_sites);
  }
  const Json result = run_scenario(scenario, transfer);
  EXPECT_EQ(result["is_delivered"], true) << result["failure"];
  EXPECT_EQ(result["ejections"]["count"], 1);
  EXPECT_LE(result["longest_survivor_stall"]["duration_s"], kMaxStallSeconds);
  EXPECT_LE(result["sender"]["messages_received_max_1s"], 500);
}

TEST(CappedSite, ReturningRackStallsNoOtherRack) {
  const Json result = check_survivors(
      "--racks 2/9,3 --size 40MB --max-site-rate 10mbit --data-path relay --time-limit 60s "
      "--fault 2s:kill:rack=0 10s:start:rack=0");
  EXPECT_LT(result["links"]["site_input_peak_mbit"][1], 13);
}

TEST(CappedSite, StreamNearTheCapEjectsNobodyAfterAShortOutage) {
  for (const std::string_view data_path : {"relay", "multicast"}) {
    const Json result = run_scenario(parse_scenario(
        fmt::format("--racks 13/4 --size 80MB --stream-rate 19mbit --buffer 50MB --max-site-rate 20mbit --data-path {} "
                    "--time-limit 60s --fault 4s:block-input:site=1 4s:block-output:site=1 7s:heal:site=1",
                    data_path)));
    EXPECT_EQ(result["is_delivered"], true) << data_path;
    EXPECT_EQ(result["ejections"]["count"], 0) << data_path;
  }
}

}  // namespace
}  // namespace treecast::sim
