#include <gtest/gtest.h>

#include "sender_peers.h"
#include "sim/scale/scenario.h"
#include "sim/scale/scenario_options.h"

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

TEST(RosterReload, MembersFetchOnlyTheDifference) {
  const Scenario scenario = parse_scenario(
      "--receivers 200 --sites 3 --stream-rate 1mbit --size 250kB --loss 1% --coalesce 2ms --fault 1s:omit:all:2");
  VirtualTransfer transfer(scenario.transfer);
  std::set<uint32_t> roster_tags;
  uint64_t reloaded_size = 0;
  transfer.cluster.get_options().node.send_filters.emplace_back([&](const Transmission& transmission) {
    const auto* message = std::get_if<Message>(&transmission.content);
    const auto* query = message ? std::get_if<ObjectQuery>(&message->body) : nullptr;
    if (query && transfer.log.topologies.contains(query->object.digest)) roster_tags.insert(query->transfer_tag);
    const auto* run = std::get_if<DataRun>(&transmission.content);
    if (run && roster_tags.contains(run->header.transfer_tag) && transfer.log.topologies.size() > 1)
      reloaded_size += run->size;
    return true;
  });
  const Json result = run_scenario(scenario, transfer);
  EXPECT_EQ(result["is_delivered"], true) << result["failure"];
  const uint64_t roster_size = transfer.log.topology->encoded_roster.size();
  EXPECT_GT(reloaded_size, 0U);
  EXPECT_LT(reloaded_size / transfer.disks.size(), roster_size / 10);
}

}  // namespace
}  // namespace treecast::sim
