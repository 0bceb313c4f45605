#include <gmock/gmock.h>

#include "sim/scale/scenario_options.h"
#include "sim/score/lower_bound.h"
#include "sim/score/score_table.h"

namespace treecast::sim {
namespace {

using testing::ContainsRegex;

constexpr double kFraming = 1514.0 / (1514 - kDataWireOverhead);
/// T1 is 8 s. Members 0 to 3 are in the remote site.
const std::string kBaseArguments = "--racks 4/4 --size 100MB --link-rate 100mbit --site-rtt 0s ";

LowerBound compute_bound(const std::string& arguments, Range members = {0, 8}) {
  return compute_lower_bound(parse_scenario(kBaseArguments + arguments), {members});
}

void expect_bound(const std::string& arguments, double expected_seconds, std::string_view expected_bottleneck,
                  Range members = {0, 8}) {
  const LowerBound bound = compute_bound(arguments, members);
  EXPECT_NEAR(bound.completion_seconds, expected_seconds, expected_seconds * 0.002) << arguments;
  EXPECT_EQ(bound.bottleneck, expected_bottleneck) << arguments;
}

TEST(LowerBound, FollowsTheLowestCapacity) {
  expect_bound("", 8 * kFraming, "sender link");
  expect_bound("--max-rate 50mbit", 16, "sender max-rate");
  expect_bound("--stream-rate 40mbit", 20, "sender stream-rate");
  expect_bound("--site-rate 50mbit --site-loss 20%", 20 * kFraming, "site1 link");
  expect_bound("--fault 0s:input-policer:rack=1:25mbit,30kB", 32 * kFraming, "rack1 link");
  expect_bound("--fault 0s:disk-rate:node=2:20mbit", 40, "n2 disk");
  expect_bound("--mtu 9000 --fault 0s:mtu:node=5:1500", 8 * kFraming, "n5 link");
  expect_bound("--fault 2s:output-tcp:sender:10ms", 16 * kFraming - 2, "sender link");
}

TEST(LowerBound, IgnoresMembersOutsideTheSet) {
  expect_bound("--site-rate 10mbit", 8 * kFraming, "sender link", {4, 8});
}

TEST(LowerBound, CountsEachThreadAndTheSharedCores) {
  const std::string arguments = "--racks 2 --receivers-per-host 4 --receive-cost 0s,0s --storage-cost 100s,0s ";
  expect_bound(arguments + "--cores 8", 10, "n0 cpu");
  expect_bound(arguments + "--cores 2", 20, "n0 cpu");
  expect_bound(arguments + "--cores 2 --fault 0s:cpu-speed:node=4:50% 0s:host-pauses:node=4:1s,5s", 50, "n4 cpu");
}

TEST(LowerBound, RelayNeedsTheTotalUploadCapacity) {
  const std::string arguments = "--fault 0s:output-link-rate:all:12.5mbit";
  expect_bound(arguments, 8 * kFraming, "sender link");
  expect_bound(arguments + " --data-path relay", 32 * 1514.0 / (1514 - kConnectionWireOverhead), "total upload");
}

TEST(LowerBound, DowntimeCountsUnlessSpareCapacityCoversIt) {
  const std::string restart = "--fault 1s:kill:node=1 4s:start:node=1";
  expect_bound(restart, 8 * kFraming + 3, "n1 link");
  expect_bound(restart + " --site-rate 50mbit", 16 * kFraming, "site1 link");
  // The socket buffer holds 1 s of the pause.
  expect_bound("--receive-buffer 12.5MB --fault 1s:pause:node=1 4s:resume:node=1", 7 * kFraming + 3, "n1 link");
}

TEST(LowerBound, WaitsForAnEjectableMemberOnlyUntilItsTimeout) {
  for (const std::string action : {"kill", "pause", "block-input", "block-output"}) {
    const std::string arguments = "--eject-after 12s --fault 3s:" + action + ":node=1";
    expect_bound(arguments, 15, "n1 downtime");
    EXPECT_EQ(compute_bound(arguments).ejectable_members, (RangeSet{{1, 2}}));
  }
  EXPECT_EQ(compute_bound("--min-rate 20mbit --fault 0s:link-rate:node=6:10mbit").ejectable_members,
            (RangeSet{{6, 7}}));
  EXPECT_TRUE(compute_bound("--min-rate 20mbit --site-rate 10mbit").ejectable_members.empty());
}

TEST(LowerBound, VerdictTakesARoundTrip) {
  const LowerBound bound = compute_bound("--racks 4/2/2 --site-rtt 2s");
  EXPECT_NEAR(bound.completion_seconds, 8 * kFraming + 1, 0.02);
  EXPECT_NEAR(bound.verdict_seconds, 8 * kFraming + 2, 0.02);
}

TEST(Score, RunsApproachTheBoundFromAbove) {
  for (const char* data_path : {"multicast", "relay"}) {
    const Score score = score_scenario(
        parse_scenario(kBaseArguments + std::string(kModelArguments) + " --racks 8 --data-path " + data_path), 4);
    EXPECT_TRUE(score.is_delivered);
    for (const double ratio :
         {score.verdict_ratio, score.healthy_ratio, score.host_link_ratio, score.sender_link_ratio}) {
      EXPECT_GT(ratio, 1) << data_path;
      EXPECT_LT(ratio, 1.3) << data_path;
    }
  }
}

TEST(Score, LastingClockSlewCostsLittle) {
  const std::string arguments =
      " --racks 4 --size 1GB --link-rate 100mbit --queue 250kB --sender-rate 1gbit --fault 0s:clock-loss:sender:0.05%";
  EXPECT_LT(score_scenario(parse_scenario(std::string(kModelArguments) + arguments), 4).verdict_ratio, 1.07);
}

TEST(Score, ReceiverCpuTimeCountsWakeupsButNotLinkCosts) {
  const auto measure_cost = [](const std::string& arguments) -> double {
    const std::string common_arguments = "--racks 2 --size 10MB --cores 4 --receive-cost 1s,0s --storage-cost 2s,0s ";
    return run_scenario(parse_scenario(common_arguments + arguments))["receiver_cpu_s_per_gb"]["max"];
  };
  EXPECT_NEAR(measure_cost("--wakeup-cost 0s --link-cost 5s,0s"), 3, 0.3);
  EXPECT_NEAR(measure_cost("--wakeup-cost 0s --cpu-speed 50%"), 6, 0.6);
  EXPECT_GT(measure_cost("--wakeup-cost 160us --max-rate 20mbit"), 6);
}

TEST(Score, UndeliveredRunCountsWithItsTimeLimit) {
  const Score score = score_scenario(parse_scenario(kBaseArguments + "--wakeup-latency 1m"), 2);
  EXPECT_FALSE(score.is_delivered);
  EXPECT_NEAR(score.verdict_ratio, 2, 0.01);
  EXPECT_NEAR(score.healthy_ratio, 2, 0.01);
}

TEST(Score, EveryCaseHasAFiniteBound) {
  std::vector<ScoreCase> cases = list_named_cases();
  for (uint64_t seed = 1; seed <= 30; ++seed)
    cases.push_back(draw_random_case(seed, seed > 25 ? SizeClass::kFull : SizeClass::kSmall));
  for (const ScoreCase& score_case : cases) {
    const Scenario scenario = parse_scenario(score_case.arguments);
    const LowerBound bound = compute_lower_bound(scenario, {{0, scenario.transfer.cluster.receiver_count}});
    EXPECT_LT(bound.verdict_seconds, 250) << score_case.arguments;
  }
}

TEST(Score, SummaryHasQuantilesAndClasses) {
  std::vector<ScoreCase> cases;
  std::vector<Score> scores;
  for (int index = 1; index <= 10; ++index) {
    cases.push_back({std::to_string(index), "", {index <= 2 ? "group" : "relay"}});
    scores.push_back({.is_delivered = true, .verdict_ratio = index == 1 ? 0.5 : index});
  }
  const std::string summary = ScoreTable(cases).format_summary(scores);
  EXPECT_THAT(summary, ContainsRegex("median +5.000 +-"));
  EXPECT_THAT(summary, ContainsRegex("p90 +9.000"));
  EXPECT_THAT(summary, ContainsRegex("group +2 . +2.000 +0.50 +2.00"));
}

}  // namespace
}  // namespace treecast::sim
