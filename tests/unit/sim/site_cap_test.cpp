#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/scale/scenario.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

/// Returns the highest rate into the remote site over one second, as a multiple of --max-site-rate.
double measure_peak_over_cap(DataPath data_path, const std::vector<std::string>& faults) {
  Scenario scenario{.transfer = {.cluster = {.receiver_count = 24, .site_count = 2, .data_path = data_path},
                                 .content_size = 150'000'000},
                    .faults = faults,
                    .time_limit = 40s};
  scenario.transfer.sender.announcement.max_site_rate = Rate::from_mbit(100);
  const Json result = run_scenario(scenario);
  EXPECT_EQ(result["is_delivered"], true) << result["failure"];
  EXPECT_EQ(result["ejections"]["count"], 0);
  return result["links"]["site_input_peak_mbit"][1].get<double>() / 100;
}

// Ethernet headers, control messages and the minimum share of old bytes add to the cap.
constexpr double kMaxPeak = 1.1;

TEST(SiteCap, HoldsWhileALateSiteBackFills) {
  for (const DataPath data_path : {DataPath::kMulticast, DataPath::kRelay})
    EXPECT_LT(measure_peak_over_cap(data_path, {"0s:kill:site=1", "6s:start:site=1"}), kMaxPeak);
}

TEST(SiteCap, HoldsAfterASiteWasPaused) {
  for (const DataPath data_path : {DataPath::kMulticast, DataPath::kRelay})
    EXPECT_LT(measure_peak_over_cap(data_path, {"2s:pause:site=1", "6s:resume:site=1"}), kMaxPeak);
}

TEST(SiteCap, ReplacementEntriesYieldWhenTheirRackReturns) {
  for (const std::string rack : {"rack=0", "rack=1"}) {
    const Json result =
        run_scenario(parse_scenario(fmt::format("--receivers 32 --rack-size 6 --sites 2 --size 200MB --data-path relay "
                                                "--max-site-rate 100mbit --seed 2 --fault 2s:kill:{0} 7s:start:{0}",
                                                rack)));
    EXPECT_EQ(result["is_delivered"], true) << result["failure"];
    EXPECT_LT(result["links"]["site_input_peak_mbit"][1], 125) << rack;
  }
}

}  // namespace
}  // namespace treecast::sim
