#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/scale/scenario.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

constexpr double kMaxPeakFactor = 1.1;  ///< Over one second, with Ethernet headers.

Json run_sites(std::string_view options, std::string_view sites = "") {
  Scenario scenario = parse_scenario(fmt::format("--time-limit 60s {}", options));
  scenario.transfer.cluster.sites = sites;
  scenario.ends_with_survivors = true;
  Json result = run_scenario(scenario);
  EXPECT_EQ(result["survivor_completion_s"]["incomplete_count"], 0) << options;
  EXPECT_EQ(result["ejections"]["survivor_count"], 0) << options;
  return result;
}

TEST(SiteBudget, EachSiteKeepsAndUsesItsOwnRate) {
  for (const std::string_view data_path : {"relay", "multicast", "islands"}) {
    const Json result = run_sites(fmt::format("--racks 4/4,4/4,4 --size 30MB --data-path {}", data_path),
                                  "site.site1.ingress-rate = '60mbit'\nsite.site2.ingress-rate = '20mbit'");
    const Json& peaks = result["links"]["site_input_peak_mbit"];
    EXPECT_NEAR(peaks[1].get<double>(), 60, 60 * (kMaxPeakFactor - 1)) << data_path;
    EXPECT_NEAR(peaks[2].get<double>(), 20, 20 * (kMaxPeakFactor - 1)) << data_path;
    EXPECT_LT(result["completion_s"]["max"], 1.25 * 30 * 8 / 20) << data_path;
  }
}

// One of the four members is the holder.
TEST(SiteBudget, LossOfAnyMemberKeepsTheRateWithoutAStall) {
  for (const std::string_view fault : {"kill", "pause"}) {
    for (int node = 0; node < 4; ++node) {
      const Json result = run_sites(fmt::format(
          "--racks 2/4 --size 20MB --data-path relay --max-site-rate 20mbit --fault 2s:{}:node={}", fault, node));
      EXPECT_LT(result["links"]["site_input_peak_mbit"][1], 20 * kMaxPeakFactor) << fault << node;
      EXPECT_LT(result["longest_survivor_stall"]["duration_s"], 5) << fault << node;
    }
  }
}

TEST(SiteBudget, SiteTakesItsDataFromASlowerUpstreamSite) {
  const Json result = run_sites("--racks 4/4/4 --size 20MB --data-path relay",
                                "site.site1.ingress-rate = '20mbit'\nsite.site2.upstream = 'site1'");
  EXPECT_LT(result["links"]["site_input_peak_mbit"][2], 30);
}

TEST(SiteBudget, SiteContinuesWithoutItsUpstreamSite) {
  for (const std::string_view time : {"0s", "2s"}) {
    const Json result = run_sites(
        fmt::format("--racks 4/4/4 --size 20MB --data-path relay --max-rate 40mbit --fault {}:kill:site=1", time),
        "site.site2.upstream = 'site1'");
    EXPECT_LT(result["longest_survivor_stall"]["duration_s"], 5) << time;
  }
}

}  // namespace
}  // namespace treecast::sim
