// Sequences with unreadable records, unequal clocks and key rotations. FleetOperator also compares each step with its
// model.

#include "operator_fixture.h"

namespace treecast::sim {
namespace {

TEST_F(Operator, RetirementWithANewKeyPassesAGenerationThatIsAheadOfItsClock) {
  fleet.set_clock_offset(0, 5h);
  fleet.set_member_clock_offset(5h);
  deliver_command(create_send(1));
  fleet.rotate_key();

  deliver_command({.kind = CommandKind::kRetire, .roster = kAllNodes}, 1);

  EXPECT_TRUE(fleet.get_view(0).open_gates.empty());
}

TEST_F(Operator, PushFromAFastClockThatAWipeHasHiddenDoesNotUndoALaterOne) {
  fleet.set_clock_offset(0, 50h);
  deliver_command(create_send(1), 1);
  fleet.set_running_nodes(0b011);
  deliver_command(create_send(2));
  fleet.set_running_nodes(0b100);
  fleet.wipe_member(0);
  fleet.set_running_nodes(0b101);
  deliver_command(create_send(3), 1);

  fleet.run_until_settled();

  for (const size_t node : {0, 1, 2}) EXPECT_EQ(fleet.get_view(node).current_label, "v3");
}

TEST_F(Operator, UnreadableRecordOfACanaryDoesNotMakeTheFleetVersionCurrent) {
  deliver_command(create_send(1));
  deliver_command(create_send(2, 0b011));
  fleet.set_running_nodes(0b110);
  fleet.start_command(0, create_send(3));
  restrict_data_to_first_member(kInfiniteFuture);
  fleet.get_world().get_receiver(1).make_file_unreadable(kDataDirectory / "datasets/dataset/labels/v2/record");

  fleet.run_for(5s);

  EXPECT_EQ(fleet.get_view(1).current_label, "v2");
}

TEST_F(Operator, RetirementSurvivesAReadErrorThatOutlastsTheRereadsOfItsOnlyRecord) {
  deliver_command(create_send(1));
  fleet.set_running_nodes(0b101);
  deliver_command({.kind = CommandKind::kRetire, .roster = kAllNodes});
  fleet.set_running_nodes(0b100);
  fleet.wipe_member(0);
  Machine& machine = fleet.get_world().get_receiver(2);
  machine.kill();
  machine.start();
  machine.set_error_probability(FileOperation::kRead, 1, "desired/");
  fleet.run_for(15s);

  machine.set_error_probability(FileOperation::kRead, 0);

  fleet.run_until_settled();
  for (const size_t node : {0, 1, 2}) EXPECT_TRUE(fleet.get_view(node).open_gates.empty()) << "member " << node;
}

TEST_F(Operator, UnreadableTransferRecordDoesNotUndoAConfirmedVersion) {
  deliver_command(create_send(1));
  drop_verdicts_to(2);
  deliver_command(create_send(2));

  fleet.get_world().get_receiver(2).make_file_unreadable(kDataDirectory / "transfers/dataset-dataset");

  fleet.run_for(5s);
  EXPECT_EQ(fleet.get_view(2).current_label, "v2");
  drops_verdicts = false;
  deliver_command(create_rollback("v1"));
  EXPECT_EQ(fleet.get_view(2).current_label, "v1");
}

}  // namespace
}  // namespace treecast::sim
