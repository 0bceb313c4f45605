#include <gtest/gtest.h>

#include "sim/scale/scenario.h"

namespace treecast::sim {
namespace {

TEST(RateControl, BusyHostsFillASharedLinkAfterItRecovers) {
  Scenario scenario{.faults = {"9s:link-rate:rack=0:10mbit", "24s:link-rate:rack=0:20mbit"}, .time_limit = 60s};
  scenario.transfer.content_size = 80'000'000;
  ClusterOptions& cluster = scenario.transfer.cluster;
  cluster.receiver_count = 12;
  cluster.mean_rack_size = 100;
  cluster.rack_rate = Rate::from_mbit(20);
  cluster.host_link.queue_size = 128 * kKiB;
  cluster.node.coalescing_interval = 12ms;
  const Json result = run_scenario(scenario);
  // The link needs 41.4 s for the data and its headers.
  EXPECT_LT(result["completion_s"]["max"], 43.5) << result;
  EXPECT_EQ(result["is_delivered"], true) << result;
}

}  // namespace
}  // namespace treecast::sim
