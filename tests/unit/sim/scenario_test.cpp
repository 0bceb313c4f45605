#include "sim/scale/scenario.h"

#include <gtest/gtest.h>

#include "treecast/error.h"

namespace treecast::sim {
namespace {

Scenario create_scenario(DataPath data_path = DataPath::kMulticast) {
  return {.transfer = {.cluster = {.receiver_count = 24,
                                   .site_count = 2,
                                   .mean_rack_size = 4,
                                   .host_link = {.loss = 0.01, .rate = Rate::from_mbit(20), .mtu = kStandardPacketSize},
                                   .data_path = data_path},
                       .sender = {.policy = {.eject_after = 6s, .max_ejected_count = 12}},
                       .content_size = 5'000'000},
          .time_limit = 60s};
}

TEST(Scenario, DeliversOnEveryDataPathNoFasterThanTheLink) {
  for (const DataPath data_path : {DataPath::kMulticast, DataPath::kIslands, DataPath::kRelay}) {
    const Json result = run_scenario(create_scenario(data_path));
    EXPECT_EQ(result["is_delivered"], true) << result;
    EXPECT_GT(result["verdict_over_t1"], 1.0) << result;
    EXPECT_GT(result["links"]["site_input_over_size"][1], 1.0) << result;
    EXPECT_EQ(result["counters"]["group_bytes_received"] == 0, data_path == DataPath::kRelay) << result;
  }
}

TEST(Scenario, ResultDependsOnlyOnSeedAndThreadCount) {
  for (const uint32_t thread_count : {1, 2}) {
    Scenario scenario = create_scenario();
    scenario.transfer.content_size = 500'000;
    scenario.transfer.cluster.thread_count = thread_count;
    const Json expected = run_scenario(scenario);
    EXPECT_EQ(run_scenario(scenario), expected);
    ++scenario.transfer.cluster.seed;
    EXPECT_NE(run_scenario(scenario), expected);
  }
}

TEST(Scenario, RegistrationsReachTheSenderInBundles) {
  Scenario scenario;
  scenario.transfer.cluster.receiver_count = 1500;
  scenario.transfer.cluster.site_count = 3;
  scenario.transfer.cluster.plan.stripe_count = 1;
  scenario.transfer.cluster.plan.max_children = 8;
  scenario.transfer.cluster.host_link.loss = 0.02;
  scenario.transfer.content_size = 1000;
  VirtualTransfer transfer(scenario.transfer);
  std::set<Registration::Key> registrations;
  transfer.cluster.get_options().node.send_filters.emplace_back([&](const Transmission& transmission) {
    const auto* message = std::get_if<Message>(&transmission.content);
    const auto* report = message ? std::get_if<Report>(&message->body) : nullptr;
    if (report && transmission.destination == transfer.cluster.get_sender().get_index()) {
      for (const Registration& registration : report->summary.registrations)
        registrations.insert(registration.get_key());
    }
    return true;
  });
  const Json result = run_scenario(scenario, transfer);
  EXPECT_EQ(result["is_delivered"], true) << result["failure"];
  EXPECT_LT(registrations.size(), transfer.disks.size() / 2);
  for (MemberIndex member = 0; member < transfer.disks.size(); ++member)
    EXPECT_EQ(transfer.get_sender()->get_record(member).restart_count, 0U) << member;
}

TEST(Scenario, LargeRosterOnSlowLinksDoesNotOverloadTheSender) {
  Scenario scenario{.time_limit = 4s};
  scenario.transfer.cluster.receiver_count = 30'000;
  // The packed roster takes about 0.1 s on such a link, so the fleet is still joining at the time limit.
  scenario.transfer.cluster.host_link.rate = Rate::from_mbit(18);
  scenario.transfer.sender.announcement.max_packet_size = 9000;
  const Json result = run_scenario(scenario);
  EXPECT_LT(result["sender"]["packets_received_per_s"]["max_1s"], 200);
  // Only a member that has the roster and a parent reports, and only a registration that arrives is admitted.
  EXPECT_GT(result["counters"]["reports_sent"], 1000) << result;
  EXPECT_GT(result["messages_sent"]["Admission"], 50) << result;
}

TEST(Scenario, FewRunningMembersOfALargeRosterReachTheSender) {
  Scenario scenario = create_scenario(DataPath::kRelay);
  scenario.transfer.cluster.receiver_count = 30'000;
  scenario.transfer.cluster.mean_rack_size = 30;
  scenario.transfer.cluster.host_link.rate = Rate::from_mbit(1000);
  scenario.transfer.sender.policy = {.eject_after = 5s, .max_ejected_count = 30'000};
  scenario.transfer.content_size = 1000;
  scenario.faults = {"0s:kill:all"};
  for (int index = 0; index < 8; ++index) scenario.faults.push_back(fmt::format("1ms:start:node={}", index));
  const Json result = run_scenario(scenario);
  EXPECT_EQ(result["is_delivered"], true) << result["failure"];
  EXPECT_EQ(result["ejections"]["count"], 29'992);
}

TEST(Scenario, StreamEjectsOnlyTheKilledHead) {
  Scenario scenario = create_scenario();
  scenario.transfer.sender.stream_rate = Rate::from_mbit(10);
  scenario.faults = {"1s:kill:root-head"};
  const Json result = run_scenario(scenario);
  EXPECT_EQ(result["is_delivered"], true) << result;
  EXPECT_EQ(result["ejections"]["count"], 1) << result;
  EXPECT_EQ(result["ejections"]["survivor_count"], 0) << result;
  EXPECT_LE(result["longest_survivor_stall"]["duration_s"], 10.0) << result;
}

TEST(Scenario, OrphansOfARelayingRootSpreadOverDifferentParents) {
  Scenario scenario = create_scenario(DataPath::kRelay);
  scenario.transfer.cluster.site_count = 1;
  scenario.transfer.cluster.mean_rack_size = 100;
  scenario.transfer.content_size = 50'000'000;
  scenario.faults = {"1s:kill:root-head"};
  const Json result = run_scenario(scenario);
  EXPECT_EQ(result["is_delivered"], true) << result;
  // With headers and loss, 9 children in 8 stripes cost 1.22 copies, and 10 cost 1.36.
  EXPECT_LT(result["busiest_head"]["wire_bytes_sent_over_size"], 1.3) << result;
}

TEST(Scenario, ChildrenLeaveASlowHeadAfterTheSenderHasSentEverything) {
  for (const DataPath data_path : {DataPath::kMulticast, DataPath::kRelay}) {
    Scenario scenario = create_scenario(data_path);
    scenario.transfer.cluster.host_link.rate = Rate::from_mbit(100);
    scenario.transfer.content_size = 10'000'000;
    scenario.faults = {"0s:link-rate:busiest-head:4mbit"};
    const Json result = run_scenario(scenario);
    EXPECT_EQ(result["ejections"]["count"], 0) << result;
    EXPECT_LT(result["survivor_completion_s"]["max"], result["completion_s"]["max"].get<double>() / 2) << result;
  }
}

TEST(Scenario, ChildLeavesTheSenderOnceASlowRootHasRecovered) {
  Scenario scenario = create_scenario(DataPath::kRelay);
  scenario.transfer.cluster.receiver_count = 8;
  scenario.transfer.cluster.site_count = 1;
  scenario.transfer.cluster.mean_rack_size = 100;
  scenario.transfer.cluster.host_link.rate = Rate::from_mbit(100);
  scenario.transfer.content_size = 250'000'000;
  scenario.faults = {"1s:link-rate:node=2:25mbit", "3s:link-rate:node=2:200mbit"};
  const Json result = run_scenario(scenario);
  EXPECT_EQ(result["is_delivered"], true) << result;
  EXPECT_GT(result["counters"]["parent_changes"], 0) << result;
  // With headers and loss, 8 stripes cost 1.08 copies, and 9 cost 1.22.
  EXPECT_LT(result["sender"]["wire_bytes_sent_over_size"], 1.17) << result;
}

TEST(Scenario, StreamKeepsTheChildrenOfASlowHead) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Scenario scenario = create_scenario(DataPath::kRelay);
    scenario.transfer.cluster.seed = seed;
    scenario.transfer.cluster.host_link.rate = Rate::from_mbit(1000);
    if (seed % 2 == 0) scenario.transfer.cluster.plan = {.stripe_count = 1, .max_children = 4};
    scenario.transfer.sender.stream_rate = Rate::from_mbit(8);
    scenario.transfer.sender.stream_buffer_size = 2'000'000;
    scenario.transfer.content_size = 20'000'000;
    scenario.faults = {"2s:link-rate:busiest-head:2mbit"};
    const Json result = run_scenario(scenario);
    EXPECT_EQ(result["is_delivered"], true) << result;
    EXPECT_EQ(result["ejections"]["survivor_count"], 0) << result;
  }
}

TEST(Scenario, RejectsInvalidFaults) {
  for (const char* fault : {"", "1s:kill", "1s:unknown:all", "1s:kill:node=24", "1s:link-rate:all:0", "x:kill:all"}) {
    Scenario scenario = create_scenario();
    scenario.faults = {fault};
    EXPECT_THROW(run_scenario(scenario), UsageError) << fault;
  }
}

}  // namespace
}  // namespace treecast::sim
