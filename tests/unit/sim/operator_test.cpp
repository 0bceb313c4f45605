// Sequences of commands that the fault finder has found. FleetOperator also compares each step with its model.

#include "operator_fixture.h"
#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/state_file.h"
#include "storage/fs/file_operations.h"

namespace treecast::sim {
namespace {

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
  fleet.set_running_nodes(0b011);
  deliver_command(create_send(2));
  fleet.set_running_nodes(0b001);
  fleet.wipe_member(1);
  fleet.start_command(0, create_rollback("v2", 0b001));
  fleet.run_for(2s);
  fleet.kill_command(0);

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(2).current_label, "v2");
}

TEST_F(Operator, SenderThatIsCutOffAtItsVerdictReportsNoDelivery) {
  deliver_command(create_send(1));
  for (const NodeIndex node : {0, 1, 2}) drop_verdicts_to(node);

  fleet.start_command(0, create_send(2));
  fleet.run_until_exit(0);

  EXPECT_TRUE(fleet.get_result(0).has_announced_delivery);
  EXPECT_FALSE(fleet.get_result(0).is_delivered);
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

TEST_F(Operator, CanaryKeepsAFleetVersionWhoseVerdictItsMemberHasMissed) {
  deliver_command(create_send(1));
  drop_verdicts_to(0);
  deliver_command(create_send(2));

  deliver_command(create_send(3, 0b001));

  EXPECT_TRUE(fleet.get_view(0).open_gates.contains("v2"));
}

TEST_F(Operator, CanaryKeepsAFleetVersionWhoseVerdictItsMemberHasMissedBeforeAnotherCanary) {
  deliver_command(create_send(1));
  drop_verdicts_to(0);
  deliver_command(create_send(2));
  drop_messages([](const Message& message, const Transmission& transmission) {
    return transmission.destination == 0 && std::holds_alternative<StateOffer>(message.body);
  });
  drops_verdicts = false;
  deliver_command(create_send(3, 0b001), 1);

  deliver_command(create_send(4, 0b001), 1);

  EXPECT_TRUE(fleet.get_view(0).open_gates.contains("v2"));
}

TEST_F(Operator, FailedPushKeepsAFleetVersionWhoseVerdictItsMemberHasMissed) {
  deliver_command(create_send(1));
  drop_verdicts_to(0);
  deliver_command(create_send(2));
  drop_verdicts_to(1);
  drop_verdicts_to(2);
  fleet.start_command(1, create_send(3));
  fleet.run_for(3s);

  fleet.kill_command(1);

  EXPECT_EQ(fleet.get_view(0).current_label, "v3");
  EXPECT_TRUE(fleet.get_view(0).open_gates.contains("v2"));
}

TEST_F(Operator, WipedMemberFetchesItsRollbackFromUnselectedHolders) {
  deliver_command(create_send(1));
  deliver_command(create_send(2));
  deliver_command(create_rollback("v1", 0b100));
  fleet.run_for(2s);

  fleet.wipe_member(2);
  fleet.run_for(20s);

  EXPECT_EQ(fleet.get_view(2).current_label, "v1");
}

TEST_F(Operator, RollbackOfOneMemberOutlastsThatOfAnother) {
  deliver_command(create_send(1));
  deliver_command(create_send(2));
  deliver_command(create_rollback("v1", 0b100));
  deliver_command(create_rollback("v2", 0b010));
  fleet.run_for(2s);

  fleet.wipe_member(2);
  fleet.run_for(20s);

  EXPECT_EQ(fleet.get_view(2).current_label, "v1");
}

TEST_F(Operator, SupplierOfAnAbandonedRollbackServesItsCanaryAgain) {
  deliver_command(create_send(1));
  fleet.set_running_nodes(0b011);
  deliver_command(create_send(2, 0b101));
  fleet.set_running_nodes(0b001);
  fleet.start_command(0, create_rollback("v2", 0b010));
  fleet.run_for(2s);
  fleet.kill_command(0);

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(2).current_label, "v2");
}

TEST_F(Operator, WipedSupplierOfAnAbandonedRollbackPublishesTheFleetVersion) {
  deliver_command(create_send(1));
  fleet.set_running_nodes(0b010);
  fleet.start_command(1, create_send(2));
  fleet.run_for(200ms);
  fleet.cancel_command(1);
  fleet.run_until_exit(1);
  fleet.set_running_nodes(0b101);
  drop_verdicts_to(2);
  drop_messages(
      [](const Message& message, const Transmission&) { return std::holds_alternative<Report>(message.body); });
  fleet.start_command(0, create_rollback("v1", 0b001));
  fleet.wipe_member(2);
  fleet.set_running_nodes(kAllNodes);
  fleet.run_for(10s);
  fleet.kill_command(0);
  drops_verdicts = false;

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(2).current_label, "v1");
}

TEST_F(Operator, RollbackToACanaryReachesAnAbsentMemberOfAnotherSelection) {
  deliver_command(create_send(1, 0b001));
  fleet.set_running_nodes(0b011);
  deliver_command(create_rollback("v1", 0b101));

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(2).current_label, "v1");
}

TEST_F(Operator, StandbyServesTheLatestSelectionOfAVersion) {
  deliver_command(create_send(1));
  deliver_command(create_send(2, 0b001));
  deliver_command(create_rollback("v2", 0b011));
  fleet.start_command(1, create_send(3));
  fleet.run_for(10ms);
  fleet.cancel_command(1);
  fleet.run_until_exit(1);
  fleet.wipe_member(1);

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(1).current_label, "v2");
}

TEST_F(Operator, RepeatedSendExceedsAGenerationThatAMemberReportedLate) {
  SenderStore(fleet.get_host_disk(1), kStateDirectory, TransferKind::kDataset, kDatasetName)
      .advance_generation(5 * kGenerationPeriod);
  fleet.set_running_nodes(0b100);
  fleet.start_command(1, {CommandKind::kSend, "v1", false, 1, kAllNodes});
  fleet.run_for(2s);
  fleet.kill_command(1);
  drop_messages([](const Message& message, const Transmission& transmission) {
    return transmission.source == 2 && std::holds_alternative<Offer>(message.body);
  });
  for (uint32_t number = 2; number <= 3; ++number) {
    fleet.set_running_nodes(0b011);
    fleet.start_command(0, create_send(number));
    fleet.run_for(1s);
    fleet.set_running_nodes(kAllNodes);
    fleet.run_until_exit(0);
  }

  EXPECT_TRUE(fleet.get_result(0).is_delivered) << fleet.get_result(0).failure;
}

TEST_F(Operator, SenderReportsItsWaitIfEveryMemberAbstains) {
  const Path binding_path = Path(kDataDirectory) / "bindings" / kDatasetName / "v1";
  for (size_t node = 0; node < kAllNodes.count(); ++node) {
    create_directories(fleet.get_world().get_receiver(node).file_system, binding_path.parent_path());
    replace_file(fleet.get_world().get_receiver(node).file_system, binding_path, Bytes(1));
  }
  fleet.start_command(0, {CommandKind::kSend, "v1", false, 1, kAllNodes});
  fleet.run_for(3s);

  fleet.cancel_command(0);
  fleet.run_until_exit(0);

  EXPECT_NE(fleet.get_result(0).failure.find("0 of 3 members agree"), std::string::npos);
  EXPECT_NE(fleet.get_result(0).failure.find("3 member(s) cannot read their stored vote"), std::string::npos);
}

TEST_F(Operator, HoldersServeTheFleetTransferAfterACanaryHasRepeatedItsLabel) {
  deliver_command({CommandKind::kSend, "v1", false, 1, kAllNodes});
  fleet.set_running_nodes(0b011);
  fleet.wipe_member(2);
  deliver_command({CommandKind::kSend, "v1", false, 1, kAllNodes, 0b011}, 1);

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(2).current_label, "v1");
}

TEST_F(Operator, HoldersServeTheFleetTransferAfterAFailedPushHasRepeatedItsLabel) {
  deliver_command({CommandKind::kSend, "v1", false, 1, kAllNodes});
  fleet.set_running_nodes(0b011);
  fleet.wipe_member(2);
  fleet.start_command(1, {CommandKind::kSend, "v1", false, 1, kAllNodes});
  fleet.run_for(10s);
  fleet.cancel_command(1);
  fleet.run_until_exit(1);

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(2).current_label, "v1");
}

TEST_F(Operator, DamagedLogOfAnEarlierTransferDoesNotCloseTheGate) {
  deliver_command({CommandKind::kSend, "v1", false, 1, kAllNodes});
  FileSystem& disk = fleet.get_world().get_receiver(0).file_system;
  const TransferId fleet_id = Catalog(disk, kDataDirectory).find_version(kDatasetName, "v1")->record.transfer.id;
  deliver_command({CommandKind::kSend, "v1", false, 1, kAllNodes, 0b001}, 1);
  const Path path =
      DatasetLayout::get_frame_file_path(DatasetLayout(kDataDirectory, kDatasetName).get_log_directory(fleet_id));
  Bytes frames = read_file(disk, path).value();
  frames.back() ^= 1;
  replace_file(disk, path, frames);
  fleet.set_running_nodes(0b101);
  fleet.wipe_member(2);

  fleet.run_for(10s);
  EXPECT_EQ(fleet.get_view(0).current_label, "v1");
  fleet.run_until_settled();
  EXPECT_EQ(fleet.get_view(2).current_label, "v1");
}

TEST_F(Operator, AbsentMemberSwitchesToItsCopyFromAnEarlierTransfer) {
  deliver_command({CommandKind::kSend, "v1", false, 1, kAllNodes});
  deliver_command(create_send(2));
  fleet.set_running_nodes(0b011);
  deliver_command({CommandKind::kSend, "v1", false, 1, kAllNodes, 0b101}, 1);
  fleet.run_for(3s);
  fleet.wipe_member(0);
  fleet.set_running_nodes(0b110);

  fleet.run_for(5s);

  EXPECT_EQ(fleet.get_view(2).current_label, "v1");
}

TEST_F(Operator, RemovalFromALaterRunDoesNotStopADeliveredCanary) {
  deliver_command(create_send(1));
  deliver_command(create_send(2, 0b011));
  bool has_sent_notice = false;
  fleet.get_world().add_send_filter([&](Transmission& transmission) {
    auto* message = std::get_if<Message>(&transmission.content);
    if (!message || message->transfer_id == 0 || transmission.source != 1 || transmission.destination != 0) return true;
    const auto version =
        Catalog(fleet.get_world().get_receiver(0).file_system, kDataDirectory).find_version(kDatasetName, "v2");
    if (message->transfer_id != version->record.transfer.id || std::exchange(has_sent_notice, true)) return true;
    const Notice notice{.transfer_id = message->transfer_id,
                        .member_name = "n0",
                        .sequence_number = 1,
                        .reason = EjectionReason::kRemoved,
                        .generation = kGenerationPeriod};
    message->body = Signed<Notice>::create(notice, fleet.get_world().get_cluster().get_signer());
    return true;
  });
  fleet.wipe_member(1);

  fleet.run_until_settled();

  EXPECT_TRUE(has_sent_notice);
  EXPECT_EQ(fleet.get_view(1).current_label, "v2");
}

class SingleHolder : public Operator, public testing::WithParamInterface<std::tuple<size_t, bool>> {};

TEST_P(SingleHolder, SuppliesARollback) {
  const auto [holder, is_selected] = GetParam();
  const NodeSet other_nodes = NodeSet(kAllNodes).reset(holder);
  deliver_command(create_send(1));
  deliver_command(create_send(2));
  for (size_t node = 0; node < kAllNodes.count(); ++node) {
    if (other_nodes[node]) fleet.wipe_member(node);
  }

  deliver_command(create_rollback("v1", is_selected ? std::nullopt : std::optional(other_nodes)));

  EXPECT_EQ(fleet.get_result(0).confirmed_nodes, is_selected ? kAllNodes : other_nodes);
}

INSTANTIATE_TEST_SUITE_P(Operator, SingleHolder, testing::Combine(testing::Range<size_t>(0, 3), testing::Bool()));

TEST_F(Operator, VerdictSurvivesAPowerCutAtTheSendersExit) {
  FleetOperator slow_fleet{{.cluster = {.receiver_count = 3}, .max_job_latency = 100ms, .dataset_size = 10'000}};
  slow_fleet.start_command(0, create_send(1));
  slow_fleet.run_until_exit(0);

  slow_fleet.set_running_nodes({});

  size_t verdict_count = 0;
  for (size_t node = 0; node < kAllNodes.count(); ++node) {
    FileSystem& disk = slow_fleet.get_world().get_receiver(node).file_system;
    const auto state = load_state_file(disk, kDataDirectory, TransferIdentity{.name = kDatasetName}.get_slot_name());
    verdict_count += state && state->find_fleet_announcement();
  }
  EXPECT_GE(verdict_count, 2U);
}

TEST_F(Operator, StandbyKeepsItsPartialLogAcrossACanary) {
  deliver_command(create_send(1));
  fleet.set_running_nodes(0b011);
  deliver_command(create_send(2));
  FileSystem& disk = fleet.get_world().get_receiver(2).file_system;
  const TransferId fleet_id = Catalog(fleet.get_world().get_receiver(0).file_system, kDataDirectory)
                                  .find_version(kDatasetName, "v2")
                                  ->record.transfer.id;
  drop_messages([fleet_id](const Message& message, const Transmission&) {
    return message.transfer_id == fleet_id && std::holds_alternative<Request>(message.body);
  });
  fleet.get_world().add_send_filter([fleet_id](const Transmission& transmission) {
    return !is_pull_request(transmission) || transmission.channel_id != fleet_id;
  });
  fleet.set_running_nodes(kAllNodes);
  fleet.run_for(5s);
  fleet.set_running_nodes(0b110);
  const Path marker_path = DatasetLayout(kDataDirectory, kDatasetName).get_log_directory(fleet_id) / "marker";
  replace_file(disk, marker_path, Bytes(1));

  deliver_command(create_send(3, 0b100));

  EXPECT_TRUE(disk.get_status(marker_path));
}

TEST_F(Operator, VersionThatAStandbyHasFetchedHasTheGenerationOfItsRun) {
  deliver_command(create_send(1));
  fleet.set_running_nodes(0b011);
  deliver_command(create_send(2));
  deliver_command(create_send(3, 0b101));
  const auto get_generation = [&](size_t node) {
    const Catalog catalog(fleet.get_world().get_receiver(node).file_system, kDataDirectory);
    return catalog.find_version(kDatasetName, "v2").value().record.generation;
  };

  fleet.run_until_settled();
  fleet.run_for(10s);

  EXPECT_EQ(fleet.get_view(2).current_label, "v3");
  EXPECT_EQ(get_generation(2), get_generation(1));
}

TEST_F(Operator, ProposalWhoseRosterNobodyHasDoesNotBlockOtherSenders) {
  deliver_command(create_send(1));
  const Digest digest = compute_roster_digest({{2, 3}});
  drop_messages([digest](const Message& message, const Transmission&) {
    const auto* query = std::get_if<ObjectQuery>(&message.body);
    return query && query->object.digest == digest;
  });
  fleet.start_command(0, {CommandKind::kSend, "v2", false, 2, 0b011, 0b001});
  fleet.run_for(2s);
  fleet.kill_command(0);

  deliver_command({CommandKind::kSend, "v3", false, 3, kAllNodes}, 1);
}

TEST_F(Operator, RosterFetchLeavesASilentSupplier) {
  std::optional<NodeIndex> silent_node;
  drop_messages([&](const Message& message, const Transmission& transmission) {
    if (!std::holds_alternative<ObjectQuery>(message.body) || transmission.source != 2) return false;
    if (!silent_node) silent_node = transmission.destination;
    return message.transfer_id == 0 || transmission.destination == silent_node;
  });
  fleet.start_command(0, create_send(1));

  fleet.run_for(1400ms);

  EXPECT_EQ(fleet.get_view(2).current_label, "v1");
}

TEST_F(Operator, StandbyUsesARosterThatTheRecordBringsLater) {
  deliver_command(create_send(1));
  drop_messages([](const Message& message, const Transmission& transmission) {
    return transmission.source == 2 && message.transfer_id != 0 && std::holds_alternative<ObjectQuery>(message.body);
  });
  fleet.wipe_member(2);

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(2).current_label, "v1");
}

}  // namespace
}  // namespace treecast::sim
