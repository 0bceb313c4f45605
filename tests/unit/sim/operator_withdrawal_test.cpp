// Sequences with `retire` or `revoke`. FleetOperator also compares each step with its model.

#include "operator_fixture.h"

namespace treecast::sim {
namespace {

TEST_F(Operator, VersionRestoredAfterARetirementStaysUntilTheNextOneArrives) {
  deliver_command(create_send(1));
  deliver_to_first_member({.kind = CommandKind::kRetire, .roster = kAllNodes}, 1);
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

  EXPECT_FALSE(fleet.get_result(0).confirmed_nodes[2]);
  EXPECT_TRUE(fleet.get_result(0).failure.starts_with("a newer sender has taken over")) << fleet.get_result(0).failure;
}

TEST_F(Operator, MemberThatALaterPushOmitsConfirmsARetirementOnlyWithItsRoster) {
  deliver_command({CommandKind::kSend, "v1", true, 1, 0b110});
  fleet.set_running_nodes(0b011);
  fleet.start_command(0, {.kind = CommandKind::kRetire, .roster = kAllNodes});
  fleet.run_for(2s);
  deliver_command({CommandKind::kSend, "v2", true, 2, 0b011}, 1);
  const Digest roster_digest = compute_roster_digest({});
  const TimePoint end_time = fleet.get_world().get_time() + 3s;
  drop_messages([this, roster_digest, end_time](const Message& message, const Transmission&) {
    const auto* query = std::get_if<ObjectQuery>(&message.body);
    return query && query->object.digest == roster_digest && fleet.get_world().get_time() < end_time;
  });
  fleet.set_running_nodes(kAllNodes);

  fleet.run_until_exit(0);

  EXPECT_TRUE(fleet.get_result(0).failure.starts_with("a newer sender has taken over"));
  EXPECT_FALSE(fleet.get_result(0).confirmed_nodes[2]);
}

TEST_F(Operator, MemberConfirmsARetirementOnlyWithItsRoster) {
  deliver_command({CommandKind::kSend, "v1", true, 1, 0b110});
  const Digest roster_digest = compute_roster_digest({});
  const TimePoint end_time = fleet.get_world().get_time() + 3s;
  drop_messages([this, roster_digest, end_time](const Message& message, const Transmission&) {
    const auto* query = std::get_if<ObjectQuery>(&message.body);
    return query && query->object.digest == roster_digest && fleet.get_world().get_time() < end_time;
  });

  deliver_command({.kind = CommandKind::kRetire, .roster = kAllNodes});

  EXPECT_TRUE(fleet.get_view(2).open_gates.empty());
}

TEST_F(Operator, RestoredVersionSurvivesAnEarlierRetirementThatArrivesWithTheNextPush) {
  deliver_command(create_send(1));
  deliver_to_first_member({.kind = CommandKind::kRetire, .roster = kAllNodes}, 1);
  fleet.set_running_nodes(0b110);
  drop_verdicts_to(2);
  fleet.start_command(0, create_rollback("v1", 0b100));
  fleet.run_until_exit(0);
  ASSERT_TRUE(fleet.get_result(0).has_announced_delivery);
  drops_verdicts = false;

  deliver_command(create_send(2, 0b100), 1);

  EXPECT_TRUE(fleet.get_view(2).open_gates.contains("v1"));
}

TEST_F(Operator, RepeatedRevocationBarsContentsThatAreNoLongerTheFleetVersion) {
  const Command revocation{.kind = CommandKind::kRevoke, .label = "v1", .roster = kAllNodes};
  deliver_command({CommandKind::kSend, "v1", false, 1, kAllNodes});
  deliver_command({CommandKind::kSend, "v2", false, 1, kAllNodes}, 1);
  deliver_command(revocation);
  deliver_command(create_send(3));
  deliver_command(revocation);

  fleet.start_command(0, {CommandKind::kSend, "v4", false, 1, kAllNodes});
  fleet.run_until_exit(0);

  EXPECT_TRUE(fleet.get_result(0).is_usage_error);
}

TEST_F(Operator, MemberOfARevokedCanaryServesAnEarlierOne) {
  deliver_command(
      {.kind = CommandKind::kSend, .label = "v1", .content_id = 1, .roster = kAllNodes, .selection = 0b010});
  fleet.set_running_nodes(0b011);
  deliver_command(create_send(2, 0b101));
  deliver_command(create_send(3, 0b001));
  fleet.start_command(0, {.kind = CommandKind::kRevoke, .label = "v3", .roster = kAllNodes});
  fleet.run_until_exit(0);

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(2).current_label, "v2");
}

TEST_F(Operator, WipedMemberWaitsForTheRecordOfANeighbourThatAnswers) {
  deliver_command(create_send(1));
  deliver_to_first_member({.kind = CommandKind::kRetire, .roster = kAllNodes});
  fleet.wipe_member(2);
  // Only member 0 knows of the retirement. It offers its record, which nobody can fetch.
  drop_messages([](const Message& message, const Transmission& transmission) {
    return transmission.destination == 0 && std::holds_alternative<ObjectQuery>(message.body);
  });
  fleet.set_running_nodes(kAllNodes);

  for (int step = 0; step < 400; ++step) {
    fleet.run_for(50ms);
    ASSERT_TRUE(fleet.get_view(2).open_gates.empty());
  }
}

TEST_F(Operator, WipedMemberDoesNotPublishARetiredVersionFromAnUninformedHolder) {
  deliver_command(create_send(1));
  deliver_to_first_member({.kind = CommandKind::kRetire, .roster = kAllNodes});
  fleet.wipe_member(2);
  // Member 1 never learns of the retirement, and member 0 is unreachable for 2.5 s after the first data packet.
  TimePoint reconnection_time = kInfiniteFuture;
  fleet.get_world().add_send_filter([&](const Transmission& transmission) {
    const TimePoint now = fleet.get_world().get_time();
    const auto* message = std::get_if<Message>(&transmission.content);
    if (!message) reconnection_time = std::min(reconnection_time, now + 2500ms);
    if (message && transmission.source == 1 && std::holds_alternative<ObjectQuery>(message->body)) return false;
    return transmission.source != 0 || now >= reconnection_time;
  });
  fleet.set_running_nodes(kAllNodes);

  for (int step = 0; step < 200; ++step) {
    fleet.run_for(50ms);
    ASSERT_TRUE(fleet.get_view(2).open_gates.empty());
  }

  EXPECT_LT(reconnection_time, fleet.get_world().get_time());
}

TEST_F(Operator, RetirementWithAnUnknownRosterBlocksAPublication) {
  deliver_command(create_send(1));
  deliver_to_first_member({.kind = CommandKind::kRetire, .roster = 0b101});
  fleet.wipe_member(2);
  drop_messages([digest = compute_roster_digest({{1, 2}})](const Message& message, const Transmission& transmission) {
    const auto* query = std::get_if<ObjectQuery>(&message.body);
    return query && (transmission.source == 1 || query->object.digest == digest);
  });
  fleet.set_running_nodes(0b110);
  fleet.run_for(500ms);
  fleet.set_running_nodes(kAllNodes);

  fleet.run_for(10s);

  EXPECT_TRUE(fleet.get_view(2).open_gates.empty());
}

TEST_F(Operator, MissedRollbackToContentsOfARevokedLabelSurvivesARestart) {
  deliver_command({CommandKind::kSend, "v1", false, 1, kAllNodes}, 1);
  deliver_command({CommandKind::kSend, "v2", false, 1, kAllNodes});
  deliver_command(create_send(3));
  deliver_command({.kind = CommandKind::kRevoke, .label = "v1", .roster = kAllNodes});
  fleet.set_running_nodes(0b011);
  deliver_command(create_rollback("v2"));
  fleet.run_until_settled();
  fleet.run_for(2s);
  fleet.set_running_nodes({});

  fleet.set_running_nodes(0b100);
  fleet.run_for(2s);

  EXPECT_EQ(fleet.get_view(2).current_label, "v2");
}

}  // namespace
}  // namespace treecast::sim
