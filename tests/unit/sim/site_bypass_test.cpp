#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/scale/scenario.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

constexpr double kMaxStallSeconds = 10;
/// The documented peak of a failover, under the cap of 10 Mbit/s.
constexpr double kMaxPeakMbit = 13;

Scenario parse_capped_scenario(std::string_view options) {
  Scenario scenario =
      parse_scenario(fmt::format("--size 30MB --data-path relay --max-site-rate 10mbit --time-limit 60s {}", options));
  scenario.ends_with_survivors = true;
  return scenario;
}

void check_survivors(const Json& result) {
  EXPECT_EQ(result["survivor_completion_s"]["incomplete_count"], 0);
  EXPECT_LE(result["longest_survivor_stall"]["duration_s"], kMaxStallSeconds);
  EXPECT_EQ(result["ejections"]["count"], 0);
}

TEST(SiteBypass, OneMemberReplacesAnEntryThatIsPartitionedFromTheOtherSite) {
  for (const uint64_t node : {0, 3, 7, 14}) {
    SCOPED_TRACE(node);
    const Scenario scenario = parse_capped_scenario("--racks 4/6,6,6");
    VirtualTransfer transfer(scenario.transfer);
    const RangeSet sender_site{transfer.cluster.get_site(0).nodes};
    transfer.cluster.get_network().add_partition({Range::from_value(node)}, sender_site);
    transfer.cluster.get_network().add_partition(sender_site, {Range::from_value(node)});
    const Json result = run_scenario(scenario, transfer);
    check_survivors(result);
    EXPECT_LT(result["links"]["site_input_peak_mbit"][1], kMaxPeakMbit);
    EXPECT_LT(result["links"]["site_input_over_size"][1], 1.15);
  }
}

TEST(SiteBypass, SlowRackStallsNoOtherRack) {
  for (const int rack : {0, 1}) {
    for (const std::string_view queue_size : {"20kB", "1MiB"}) {
      SCOPED_TRACE(fmt::format("rack {}, queue {}", rack, queue_size));
      const Json result = run_scenario(parse_capped_scenario(
          fmt::format("--racks 4/6,6,6 --fault 2s:link-rate:rack={0}:2mbit 2s:queue:rack={0}:{1}", rack, queue_size)));
      check_survivors(result);
      EXPECT_LT(result["links"]["site_input_peak_mbit"][1], kMaxPeakMbit);
    }
  }
}

TEST(SiteBypass, ReturningRackWithAGapStallsNoOtherRack) {
  for (const int seed : {2, 4}) {
    SCOPED_TRACE(seed);
    check_survivors(run_scenario(
        parse_capped_scenario(fmt::format("--racks 2/9,3 --seed {} --fault 2s:kill:rack=0 8s:start:rack=0", seed))));
  }
}

TEST(SiteBypass, SiteThatCatchesUpAfterAPauseKeepsItsEntries) {
  const Json result = run_scenario(parse_scenario(
      "--racks 4/6,6,6 --size 30MB --max-site-rate 10mbit --seed 3 --fault 2s:pause:site=1 9s:resume:site=1"));
  EXPECT_EQ(result["is_delivered"], true);
  EXPECT_LT(result["links"]["site_input_peak_mbit"][1], kMaxPeakMbit);
}

}  // namespace
}  // namespace treecast::sim
