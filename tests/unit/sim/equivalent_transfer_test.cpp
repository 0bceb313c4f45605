// Two state directories deliver one label to overlapping selections, as different transfers.

#include "known_bugs.h"
#include "operator_fixture.h"

namespace treecast::sim {
namespace {

class EquivalentTransfer : public Operator {
 protected:
  static Command create_canary(NodeSet selection) { return {CommandKind::kSend, "v2", false, 2, kAllNodes, selection}; }

  /// Delivers a canary of members 0 and 2 to member 2 alone, which then stops.
  void SetUp() override {
    deliver_command(create_send(1));
    fleet.set_running_nodes(0b110);
    deliver_command(create_canary(0b101));
    fleet.set_running_nodes(0b011);
  }
};

TEST_F(EquivalentTransfer, WipedMemberFetchesItsCanaryAndKeepsItAcrossARestart) {
  deliver_command(create_canary(0b011), 1);
  fleet.run_until_settled();
  fleet.wipe_member(2);
  fleet.run_for(15s);
  ASSERT_EQ(fleet.get_view(2).current_label, "v2");

  fleet.set_running_nodes(0b011);
  fleet.set_running_nodes(kAllNodes);

  for (int step = 0; step < 600; ++step) {
    fleet.run_for(100ms);
    for (const size_t node : {0, 1, 2}) ASSERT_EQ(fleet.get_view(node).current_label, "v2");
  }
}

TEST_F(EquivalentTransfer, WipedMemberReturnsToItsOwnTransferWhoseHolderWasDown) {
  fleet.run_until_settled();
  deliver_command(create_canary(0b010), 1);
  fleet.set_running_nodes(0b110);
  fleet.wipe_member(2);
  fleet.run_for(7s);

  fleet.set_running_nodes(kAllNodes);
  fleet.run_for(15s);

  EXPECT_EQ(fleet.get_view(2).current_label, "v2");
}

TEST_F(EquivalentTransfer, WipedMemberFetchesItsCanaryFromARunWithoutAVerdict) {
  drop_messages([](const Message& message, const Transmission& transmission) {
    const auto* report = std::get_if<Report>(&message.body);
    return report && transmission.destination > 2 &&
           std::ranges::any_of(report->summary.claims,
                               [](const Claim& claim) { return claim.published_digest.has_value(); });
  });
  fleet.start_command(1, create_canary(0b011));
  fleet.run_for(10s);
  fleet.kill_command(1);
  ASSERT_EQ(fleet.get_view(0).current_label, "v2");
  fleet.run_until_settled();
  fleet.wipe_member(2);

  expect_open_bug("canary-of-another-transfer-is-not-supplied", "missed", [&] { fleet.run_until_settled(); });
}

}  // namespace
}  // namespace treecast::sim
