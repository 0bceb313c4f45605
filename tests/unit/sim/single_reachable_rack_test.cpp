#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "sim/scale/scenario.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

TEST(SingleReachableRack, SuppliesTheFleetWithoutFloodingTheSender) {
  constexpr int kRackCount = 60;
  constexpr int kReachableRack = 41;
  Scenario scenario = parse_scenario(
      fmt::format("--racks {} --size 5MB --max-rate 5mbit --data-path relay --coalesce 2ms --time-limit 20s",
                  fmt::join(std::vector(kRackCount, 4), ",")));
  for (int rack = 0; rack < kRackCount; ++rack) {
    if (rack == kReachableRack) continue;
    for (const std::string_view action : {"block-to-sender", "block-from-sender"})
      scenario.faults.push_back(fmt::format("3s:{}:rack={}", action, rack));
  }
  const Json result = run_scenario(scenario);
  EXPECT_EQ(result["is_delivered"], true) << result["failure"];
  EXPECT_EQ(result["ejections"]["count"], 0);
  EXPECT_LE(result["longest_survivor_stall"]["duration_s"], 10);
  EXPECT_LE(result["sender"]["packets_received_per_s"]["max_1s"], 500);
}

}  // namespace
}  // namespace treecast::sim
