#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/scale/scenario.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

TEST(ReportFailover, LossOfTheFirstRootsSharedHostMovesOnlyItsChildren) {
  Scenario scenario = parse_scenario(
      "--receivers 700 --receivers-per-host 10 --rack-size 7 --rack-spread 0% --stripes 2 --coalesce 5ms --size 30kB "
      "--stream-rate 80kbit --time-limit 3s");
  for (int node = 0; node < 10; ++node) scenario.faults.push_back(fmt::format("0.5s:kill:node={}", node));
  const Json result = run_scenario(scenario);
  EXPECT_GT(result["counters"]["parent_changes"], 0) << result;
  EXPECT_LT(result["messages_sent"]["Probe"], 700) << result;
}

}  // namespace
}  // namespace treecast::sim
