#include <gtest/gtest.h>

#include "sim/scale/scenario.h"

namespace treecast::sim {
namespace {

Scenario create_three_site_scenario() {
  return {.transfer = {.cluster = {.receiver_count = 12,
                                   .site_count = 3,
                                   .host_link = {.loss = 0.01, .rate = Rate::from_mbit(40), .mtu = kStandardPacketSize},
                                   .data_path = DataPath::kRelay}},
          .time_limit = 100s};
}

TEST(SiteBalance, SmallSiteOfTheSenderDoesNotLimitARelayedPush) {
  // Its four hosts would need 1.35 T1 to feed both remote sites.
  EXPECT_LT(run_scenario(create_three_site_scenario())["verdict_over_t1"], 1.25);
}

TEST(SiteBalance, RemoteSitesThatCannotReachEachOtherUseTheSiteOfTheSender) {
  const Scenario scenario = create_three_site_scenario();
  VirtualTransfer transfer(scenario.transfer);
  Cluster& cluster = transfer.cluster;
  for (const uint32_t site : {1, 2})
    cluster.get_network().add_partition({cluster.get_site(site).nodes}, {cluster.get_site(3 - site).nodes});
  const Json result = run_scenario(scenario, transfer);
  EXPECT_EQ(result["is_delivered"], true) << result["failure"];
  EXPECT_LT(result["verdict_over_t1"], 1.5);
}

}  // namespace
}  // namespace treecast::sim
