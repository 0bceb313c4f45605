#include <gtest/gtest.h>

#include "sim/scale/scenario.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

TEST(MassEjection, EveryMemberOfASiteThatStartsAfterTheVerdictGetsItsNotice) {
  const Scenario scenario = parse_scenario(
      "--receivers 1500 --sites 3 --stripes 1 --size 1kB --eject-after 3s --coalesce 5ms --fault 0s:kill:site=2");
  VirtualTransfer transfer(scenario.transfer);
  const Json result = run_scenario(scenario, transfer);
  const Range absent_nodes = transfer.cluster.get_site(2).nodes;
  ASSERT_EQ(result["is_delivered"], true) << result["failure"];
  ASSERT_EQ(result["ejections"]["count"], absent_nodes.size());

  transfer.cluster.get_sender().kill();
  for (NodeIndex node = absent_nodes.begin; node < absent_nodes.end; ++node) transfer.start_node(node);
  transfer.cluster.get_scheduler().run_until(transfer.cluster.get_time() + 5s);
  const auto has_notice = [](const VirtualDisk& disk) { return disk.transfer && disk.transfer->notice; };
  EXPECT_EQ(std::ranges::count_if(transfer.disks, has_notice), absent_nodes.size());
}

}  // namespace
}  // namespace treecast::sim
