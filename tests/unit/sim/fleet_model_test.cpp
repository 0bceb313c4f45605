// The limits of the model's exemptions.

#include "sim/fuzz/fleet_model.h"

#include <gtest/gtest.h>

#include "sim/fuzz/violation.h"

namespace treecast::sim {
namespace {

class FleetModelTest : public testing::Test {
 protected:
  static constexpr NodeSet kAllNodes = 0b111;

  static Command create_send(std::string label, uint32_t content_id) {
    return {CommandKind::kSend, std::move(label), false, content_id, kAllNodes};
  }
  void run_command(const Command& command, const CommandResult& result, NodeSet informed_nodes = kAllNodes) {
    model.finish_command(model.start_command(command, kAllNodes), result, informed_nodes);
  }
  /// Delivers content 1 as v1, and then `content_id` as v2.
  void deliver_versions(uint32_t content_id) {
    run_command(create_send("v1", 1), delivery);
    run_command(create_send("v2", content_id), delivery);
    model.check_view(0, {"v2", {{"v2", content_id}}});
  }

  FleetModel model{3};
  const CommandResult delivery{
      .is_delivered = true, .roster = kAllNodes, .confirmed_nodes = kAllNodes, .generation = 7};
  const Command revocation{.kind = CommandKind::kRevoke, .label = "v1", .roster = kAllNodes};
};

TEST_F(FleetModelTest, RevocationWithoutAMajorityExcusesNoLoss) {
  deliver_versions(2);
  run_command({.kind = CommandKind::kRevoke, .label = "v2", .roster = kAllNodes}, {.failure = "nothing was revoked"});

  EXPECT_THROW(model.check_view(0, {}), Violation);
}

TEST_F(FleetModelTest, RevocationOfTheFleetContentsUnderAnotherLabelExcusesNoLoss) {
  deliver_versions(1);
  run_command(revocation, delivery);
  run_command(create_send("v2", 1), delivery);

  EXPECT_THROW(model.check_view(0, {}), Violation);
}

TEST_F(FleetModelTest, RefusedSendAndRollbackOfPermittedContentsExcuseNoLoss) {
  deliver_versions(2);
  run_command(revocation, delivery);
  Command permitted_send = create_send("v3", 1);
  permitted_send.allows_revoked = true;
  run_command(permitted_send, delivery);
  model.check_view(0, {"v3", {{"v3", 1}}});
  run_command(create_send("v3", 1), {.is_usage_error = true});
  run_command({.kind = CommandKind::kRollback, .label = "v3", .roster = kAllNodes}, delivery);

  EXPECT_THROW(model.check_view(0, {}), Violation);
}

TEST_F(FleetModelTest, HigherGenerationOutranksALaterDeliveryOnlyIfAWipeHasHiddenIt) {
  const auto return_to_first_version = [&](NodeSet wiped_nodes, NodeSet reachable_nodes, SenderHost host) {
    model = FleetModel(3);
    run_command(create_send("v1", 1), delivery, 0b011);
    for (const size_t node : {0, 1}) model.record_stored_generation(node, delivery.generation);
    for (const size_t node : {0, 1, 2}) {
      if (wiped_nodes[node]) model.record_wipe(node);
    }
    CommandResult result = delivery;
    --result.generation;
    model.finish_command(model.start_command(create_send("v2", 2), reachable_nodes, host), result, kAllNodes);
    model.check_view(2, {"v1", {{"v1", 1}, {"v2", 2}}});
  };

  const SenderHost other_host{.state_id = 1, .clock_offset = -1h};
  EXPECT_NO_THROW(return_to_first_version(0b001, 0b101, other_host));
  EXPECT_THROW(return_to_first_version(0b001, 0b111, other_host), Violation);
  EXPECT_THROW(return_to_first_version(0b000, 0b100, other_host), Violation);
  EXPECT_THROW(return_to_first_version(0b100, 0b100, other_host), Violation);
  EXPECT_THROW(return_to_first_version(0b001, 0b101, {.state_id = 1}), Violation);
  EXPECT_THROW(return_to_first_version(0b001, 0b101, {.clock_offset = -1h}), Violation);
  // Two members lower a fast clock.
  EXPECT_THROW(return_to_first_version(0b001, 0b101, {.state_id = 1, .clock_offset = 1h}), Violation);
}

TEST_F(FleetModelTest, RevokedContentsAreBarredOnceTheFleetHasOthers) {
  deliver_versions(1);
  run_command(revocation, delivery);
  run_command(create_send("v3", 1), delivery);
  run_command(create_send("v4", 2), delivery);

  EXPECT_THROW(run_command(create_send("v5", 1), delivery), Violation);
}

TEST_F(FleetModelTest, DeliveryNeedsAVerdictThatAMajorityHasStored) {
  EXPECT_THROW(run_command(create_send("v1", 1), delivery, /*informed_nodes=*/0b100), Violation);
}

TEST_F(FleetModelTest, VerdictThatNoDiskHasExcusesNoLossOfTheFleetVersion) {
  deliver_versions(2);
  run_command(create_send("v3", 3), {.generation = 8, .has_announced_delivery = true});

  EXPECT_THROW(model.check_view(0, {"v3", {{"v3", 3}}}), Violation);
}

TEST_F(FleetModelTest, FailedCanaryWhoseVerdictIsStoredReturnsItsMemberToTheFleetVersionOnceRevoked) {
  const auto settle_on = [&](const std::string& label, const std::set<uint64_t>& stored_verdicts) {
    model = FleetModel(3);
    run_command(create_send("v1", 1), delivery);
    Command canary = create_send("v2", 2);
    canary.selection = 0b011;
    run_command(canary, {.is_delivered = true, .roster = kAllNodes, .confirmed_nodes = 0b011, .generation = 8});
    canary = create_send("v3", 3);
    canary.selection = 0b001;
    run_command(canary, {.generation = 9, .has_announced_delivery = true});
    run_command({.kind = CommandKind::kRevoke, .label = "v3", .roster = kAllNodes}, delivery);
    model.record_stored_verdicts(stored_verdicts);
    model.check_view(0, label.empty() ? MemberView() : MemberView{label, {{"v1", 1}}});
    model.check_view(1, {"v2", {{"v1", 1}, {"v2", 2}}});
    model.check_view(2, {"v1", {{"v1", 1}}});
    return model.settle_decisions(stored_verdicts);
  };

  EXPECT_EQ(settle_on("v1", {7, 8, 9}), "");
  EXPECT_NE(settle_on("", {7, 8, 9}), "");
  EXPECT_NE(settle_on("v1", {7, 8}), "");
}

TEST_F(FleetModelTest, VerdictIsDueWhileADiskHasIt) {
  run_command(create_send("v1", 1), delivery, /*informed_nodes=*/0b110);
  model.check_view(0, {"v1", {{"v1", 1}}});
  model.record_wipe(1);
  model.record_wipe(2);

  EXPECT_NE(model.settle_decisions({delivery.generation}), "");
  EXPECT_EQ(model.settle_decisions({}), "");
}

}  // namespace
}  // namespace treecast::sim
