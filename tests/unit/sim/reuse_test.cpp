#include <gtest/gtest.h>

#include "sender_peers.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

/// Reading the dataset takes 4 s, and sending all of it would take 16 s. The change and the headers are 2.7% of it.
struct Reuse : testing::TestWithParam<const char*> {
  static Json run_push(std::string_view faults) {
    Json result = run_scenario_with_peer_count(parse_scenario(
        fmt::format("--racks 6,6/6,6 --size 200MB --link-rate 100mbit --loss 0.1% --changed 2% --source-rate 2gbit "
                    "--read-rate 400mbit --time-limit 60s --data-path {} {}",
                    GetParam(), faults)));
    EXPECT_EQ(result["is_delivered"], true) << result;
    EXPECT_EQ(result["ejections"]["count"], 0) << result;
    EXPECT_EQ(result["counters"]["group_leaves"], 0) << result;
    EXPECT_LT(result["survivor_completion_s"]["max"], 5) << result;
    EXPECT_LT(result["sender"]["messages_received_max_1s"], 500) << result;
    EXPECT_LE(result["sender"]["peers_max_1s"], 2 * PlanParameters().stripe_count) << result;
    return result;
  }

  /// The changed bytes take 3.2 s of the link's time.
  static Json run_large_change(std::string_view fault) {
    Json result = run_scenario(parse_scenario(
        fmt::format("--racks 8,8,8 --size 200MB --link-rate 100mbit --changed 20% --data-path {} --fault 0s:{}",
                    GetParam(), fault)));
    EXPECT_EQ(result["is_delivered"], true) << result;
    return result;
  }
};

TEST_P(Reuse, SlowDiskDelaysOnlyItsOwnClaim) {
  const Json result = run_push("--fault 0s:read-rate:root-head:100mbit --fault 0s:read-rate:node=12:100mbit");
  EXPECT_GT(result["verdict_s"], 15) << result;
  EXPECT_LT(result["verdict_s"], 17) << result;
  EXPECT_LT(result["links"]["site_input_over_size"][1], 0.04) << result;
}

TEST_P(Reuse, MissingAndDamagedBasesAreFilledWithinTheSite) {
  const Json result = run_push("--fault 0s:lose-base:node=12:100% --fault 0s:lose-base:node=19:10%");
  EXPECT_LT(result["verdict_s"], 21) << result;
  EXPECT_LT(result["links"]["site_input_over_size"][1], 0.08) << result;
}

TEST_P(Reuse, RackThatLinksFilesDoesNotDelayASmallChange) {
  const Json result = run_push("--fault 0s:linking-time:rack=1:3s --fault 0s:linking-time:node=19:3s");
  EXPECT_LT(result["verdict_s"], 8) << result;
}

TEST_P(Reuse, MembersThatLinkFilesDoNotLag) {
  const Json result = run_large_change("linking-time:all:3s");
  EXPECT_EQ(result["counters"]["group_leaves"], 0) << result;
  EXPECT_LT(result["verdict_s"], 5.5) << result;
}

TEST_P(Reuse, BackfillOfAnEmptyRackYieldsToTheChangedBytes) {
  const double usual_seconds = run_large_change("lose-base:rack=1:0%")["survivor_completion_s"]["max"];
  EXPECT_LT(run_large_change("lose-base:rack=1:100%")["survivor_completion_s"]["max"], 1.1 * usual_seconds);
}

INSTANTIATE_TEST_SUITE_P(DataPaths, Reuse, testing::Values("multicast", "relay"));

}  // namespace
}  // namespace treecast::sim
