#include <gtest/gtest.h>

#include "sender_peers.h"
#include "sim/scale/scenario.h"

namespace treecast::sim {
namespace {

TEST(RosterReload, ReplacingMembersOfAStreamStallsTheOthersBriefly) {
  for (const DataPath data_path : {DataPath::kMulticast, DataPath::kRelay}) {
    Scenario scenario{.faults = {"0s:omit:all:5", "3s:omit:all:5"}};
    scenario.transfer.cluster.receiver_count = 105;
    scenario.transfer.cluster.site_count = 3;
    scenario.transfer.cluster.data_path = data_path;
    scenario.transfer.sender.stream_rate = Rate::from_mbit(20);
    scenario.transfer.content_size = 15'000'000;
    const Json result = run_scenario_with_peer_count(scenario);
    EXPECT_EQ(result["is_delivered"], true) << result["failure"];
    EXPECT_LE(result["longest_survivor_stall"]["duration_s"], 2);
    EXPECT_LE(result["sender"]["messages_received_max_1s"], 500);
    EXPECT_LE(result["sender"]["peers_max_1s"], 2 * scenario.transfer.cluster.plan.stripe_count);
  }
}

}  // namespace
}  // namespace treecast::sim
