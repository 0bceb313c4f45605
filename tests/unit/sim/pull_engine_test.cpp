#include <gtest/gtest.h>

#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

Json run_pull_engine(const std::string& arguments) {
  Scenario scenario = parse_scenario(arguments);
  Json result = run_scenario(scenario);
  EXPECT_EQ(result["is_delivered"], true) << result;
  EXPECT_GT(result["messages_sent"]["Holdings"], 0) << result;
  return result;
}

TEST(PullEngine, OneCopyEntersEachSiteOnEveryDataPath) {
  for (const std::string data_path : {"relay", "multicast", "islands"}) {
    const Json result =
        run_pull_engine("--racks 4,4/3,3/5 --size 40MB --max-rate 80mbit --loss 1% --data-path " + data_path);
    EXPECT_EQ(result["ejections"]["count"], 0) << result;
    EXPECT_EQ(result["counters"]["group_bytes_received"] == 0, data_path == "relay") << result;
    // Headers add 6%.
    for (const int site : {1, 2}) EXPECT_LT(result["links"]["site_input_over_size"][site], 1.25) << result;
  }
}

TEST(PullEngine, FailedHeadStallsTheOthersForUnderTwoSeconds) {
  for (const std::string action : {"kill", "pause", "block-input", "block-output"}) {
    for (const char* target : {"root-head", "busiest-head"}) {
      const Json result = run_pull_engine(
          fmt::format("--racks 6,6/6 --data-path relay --size 60MB --max-rate 80mbit --eject-after 4s --fault 2s:{}:{}",
                      action, target));
      EXPECT_EQ(result["ejections"]["survivor_count"], 0) << action << result;
      EXPECT_LT(result["longest_survivor_stall"]["duration_s"], 2) << action << result;
    }
  }
}

TEST(PullEngine, RackOfRootsWithHungDisksDoesNotStopTheOthers) {
  // The data exceeds what those roots can buffer.
  const Json result = run_pull_engine(
      "--racks 8,4 --data-path relay --size 150MB --max-rate 100mbit --fault 2s:disk-rate:root-rack=0:1mbit "
      "--fault 20s:disk-rate:root-rack=0:1gbit");
  EXPECT_LT(result["survivor_completion_s"]["max"], 15) << result;
}

TEST(PullEngine, SlowMemberCostsOnlyItsOwnTime) {
  for (const char* fault :
       {"input-link-rate:root-head:20mbit", "output-link-rate:root-head:10mbit", "disk-rate:root-head:20mbit"}) {
    const Json result = run_pull_engine(
        fmt::format("--racks 6,6 --data-path relay --size 125MB --max-rate 100mbit --fault 0s:{}", fault));
    // --max-rate allows 10.4 s, and a slow download or disk 50 s.
    EXPECT_LT(result["survivor_completion_s"]["max"], 12.5) << fault << result;
    EXPECT_EQ(result["ejections"]["count"], 0) << fault << result;
  }
}

TEST(PullEngine, NarrowSiteDelaysNoOtherSite) {
  const Json result = run_pull_engine(
      "--racks 4/4/4 --data-path relay --chain-sites --size 125MB --max-rate 200mbit --fault "
      "0s:input-link-rate:site=1:40mbit");
  EXPECT_LT(result["survivor_completion_s"]["max"], 8) << result;
  EXPECT_LT(result["completion_s"]["max"], 1.25 * 26.5) << result;
}

TEST(PullEngine, SiteThatReturnsAfterTheVerdictTakesOneCopyWithinItsCap) {
  const Json result = run_pull_engine(
      "--racks 6,6/4,4 --data-path relay --size 50MB --max-site-rate 40mbit --eject-after 3s --catch-up 60s "
      "--fault 0s:kill:site=1 --fault 10s:start:site=1");
  EXPECT_EQ(result["ejections"]["count"], 8) << result;
  EXPECT_EQ(result["completion_s"]["incomplete_count"], 0) << result;
  EXPECT_LT(result["links"]["site_input_over_size"][1], 1.15 * 1.06) << result;
  EXPECT_LT(result["links"]["site_input_peak_mbit"][1], 1.15 * 40) << result;
}

TEST(PullEngine, NextVersionMovesOnlyWhatChangedOrIsMissingFromTheBase) {
  const Json result =
      run_pull_engine("--racks 6 --data-path relay --size 500MB --changed 2% --fault 0s:lose-base:node=3:10%");
  // 2% for each member, and 10% for one.
  EXPECT_LT(result["counters"]["payload_bytes_received"], 1.4 * (6 * 10e6 + 50e6)) << result;
  EXPECT_EQ(result["ejections"]["count"], 0) << result;
}

TEST(PullEngine, OnlyAMemberWithASlowLinkOfItsOwnIsBelowTheFloor) {
  const std::string arguments =
      "--racks 4,4 --data-path relay --size 40MB --max-rate 60mbit --min-rate 15mbit --rate-window 4s --fault "
      "0s:input-link-rate:";
  const Json own_link = run_pull_engine(arguments + "node=2:6mbit");
  EXPECT_EQ(own_link["ejections"]["count"], 1) << own_link;
  EXPECT_EQ(own_link["ejections"]["survivor_count"], 0) << own_link;
  const Json shared_link = run_pull_engine(arguments + "rack=1:10mbit");
  EXPECT_EQ(shared_link["ejections"]["count"], 0) << shared_link;
}

}  // namespace
}  // namespace treecast::sim
