// Sequences of commands that the fault finder has found. FleetOperator also compares each step with its model.

#include <gtest/gtest.h>

#include "sim/fuzz/fleet_operator.h"

namespace treecast::sim {
namespace {

class Operator : public testing::Test {
 protected:
  static constexpr NodeSet kAllNodes = 0b111;

  static Command create_send(uint32_t number, std::optional<NodeSet> selection = std::nullopt) {
    return {CommandKind::kSend, fmt::format("v{}", number), true, number, kAllNodes, selection};
  }
  static Command create_rollback(std::string label, std::optional<NodeSet> selection = std::nullopt) {
    return {.kind = CommandKind::kRollback, .label = std::move(label), .roster = kAllNodes, .selection = selection};
  }
  void deliver_command(const Command& command, size_t host = 0) {
    fleet.start_command(host, command);
    fleet.run_until_exit(host);
    ASSERT_TRUE(fleet.get_result(host).is_delivered) << fleet.get_result(host).failure;
  }
  /// Drops the messages that satisfy `predicate`, until the test ends.
  void drop_messages(std::function<bool(const Message&, const Transmission&)> predicate) {
    fleet.get_world().add_send_filter([predicate = std::move(predicate)](const Transmission& transmission) {
      const auto* message = std::get_if<Message>(&transmission.content);
      return message == nullptr || !predicate(*message, transmission);
    });
  }

  FleetOperator fleet{{.cluster = {.receiver_count = 3}, .policy = {.eject_after = 20s}, .dataset_size = 10'000}};
};

TEST_F(Operator, FleetRosterSurvivesCanariesAndAPowerCutOfAllMembers) {
  deliver_command(create_send(1));
  deliver_command(create_send(2, 0b001));
  deliver_command(create_send(3, 0b001));
  deliver_command(create_send(4, 0b011));
  fleet.run_for(2s);
  fleet.set_running_nodes({});
  fleet.wipe_member(1);
  fleet.wipe_member(2);

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(2).current_label, "v1");
}

TEST_F(Operator, AbandonedRollbackDoesNotKeepItsVersionFromAnUnselectedMember) {
  deliver_command(create_send(1));
  fleet.set_running_nodes(0b001);
  deliver_command(create_send(2));
  fleet.start_command(0, create_rollback("v2", 0b001));
  fleet.run_for(2s);
  fleet.kill_command(0);

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(2).current_label, "v2");
}

TEST_F(Operator, RollbackToTheFleetVersionContinuesAfterItsSenderWasCutOff) {
  deliver_command(create_send(1));
  deliver_command(create_send(2, 0b001));
  fleet.set_running_nodes(0b001);
  drop_messages([this, end_time = fleet.get_world().get_time() + 3s](const Message& message, const Transmission&) {
    return std::holds_alternative<Report>(message.body) && fleet.get_world().get_time() < end_time;
  });
  fleet.start_command(0, create_rollback("v1", 0b001));
  fleet.run_for(2s);
  fleet.set_host_isolated(0, true);
  fleet.run_for(10s);

  fleet.set_host_isolated(0, false);
  fleet.set_running_nodes(0b011);
  fleet.run_until_exit(0);

  EXPECT_EQ(fleet.get_result(0).confirmed_nodes, 0b001) << fleet.get_result(0).failure;
  EXPECT_EQ(fleet.get_view(0).current_label, "v1");
}

TEST_F(Operator, RollbackOfOtherMembersDoesNotHoldAnAbsentMemberBack) {
  deliver_command(create_send(1));
  fleet.set_running_nodes(0b011);
  deliver_command(create_send(2));
  deliver_command(create_rollback("v1", 0b001));
  fleet.set_running_nodes(0b100);
  fleet.start_command(0, {CommandKind::kSend, "v3", false, 3, kAllNodes, 0b100});
  fleet.run_for(2s);
  fleet.cancel_command(0);

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(2).current_label, "v2");
}

TEST_F(Operator, VersionRestoredAfterARetirementStaysUntilTheNextOneArrives) {
  deliver_command(create_send(1));
  fleet.set_running_nodes(0b001);
  deliver_command({.kind = CommandKind::kRetire, .roster = kAllNodes}, 1);
  fleet.set_running_nodes(0b110);
  deliver_command(create_rollback("v1"));
  fleet.run_until_settled();
  fleet.run_for(5s);
  fleet.set_running_nodes(0b011);
  deliver_command(create_send(2));

  fleet.run_until_settled();

  EXPECT_TRUE(fleet.get_view(2).open_gates.contains("v1"));
}

TEST_F(Operator, RetirementIsNotConfirmedByAMemberThatALaterOneOmits) {
  deliver_command(create_send(1));
  fleet.set_running_nodes(0b011);
  fleet.start_command(0, {.kind = CommandKind::kRetire, .roster = kAllNodes});
  fleet.run_for(2s);
  deliver_command({.kind = CommandKind::kRetire, .roster = 0b011}, 1);

  fleet.run_until_settled();

  EXPECT_TRUE(!fleet.get_result(0).is_delivered || fleet.get_view(2).open_gates.empty());
}

TEST_F(Operator, CanaryKeepsAFleetVersionWhoseVerdictItsMemberHasMissed) {
  deliver_command(create_send(1));
  drop_messages([](const Message& message, const Transmission& transmission) {
    const auto* offer = std::get_if<Offer>(&message.body);
    return transmission.destination == 0 && (offer ? offer->announcement.value.phase == TransferPhase::kConcluded
                                                   : std::holds_alternative<StateOffer>(message.body));
  });
  deliver_command(create_send(2));

  deliver_command(create_send(3, 0b001));

  EXPECT_TRUE(fleet.get_view(0).open_gates.contains("v2"));
}

}  // namespace
}  // namespace treecast::sim
