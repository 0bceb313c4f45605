#include <gtest/gtest.h>

#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

TEST(CatchUp, EjectedMemberBackfillsWhileTheSenderExceedsTheCatchUpRate) {
  Scenario scenario = parse_scenario(
      "--racks 6 --size 50MB --max-rate 20mbit --eject-after 3s --catch-up 30s --fault 1s:kill:node=3 "
      "--fault 5s:start:node=3");
  scenario.transfer.sender.announcement.catch_up_rate = Rate::from_mbit(15);
  const Json result = run_scenario(scenario);
  EXPECT_EQ(result["ejections"]["count"], 1) << result;
  EXPECT_EQ(result["completion_s"]["incomplete_count"], 0) << result;
  // The push takes 20 s, and the hole would take 5.3 s more.
  EXPECT_LT(result["completion_s"]["max"], 22) << result;
}

TEST(CatchUp, MemberFillsItsLinkWhileTheGroupIsIdle) {
  const Json result = run_scenario(
      parse_scenario("--racks 6 --size 100MB --link-rate 400mbit --fault 0s:kill:node=3 --fault 6s:start:node=3"));
  // At the initial estimate of 25 Mbit/s, the member would need 32 s.
  EXPECT_LT(result["verdict_s"], 12) << result;
}

}  // namespace
}  // namespace treecast::sim
