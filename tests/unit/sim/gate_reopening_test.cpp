#include <gmock/gmock.h>

#include "operator_fixture.h"
#include "storage/dataset/catalog.h"
#include "storage/dataset/version_checker.h"

namespace treecast::sim {
namespace {

TEST_F(Operator, VersionReopensAfterALaterCommandHasEndedTheRepairOfItsUnreadableLog) {
  deliver_command(create_send(1));
  deliver_command(create_send(2));
  fleet.run_for(5s);
  Machine& machine = fleet.get_world().get_receiver(2);
  const auto find_version = [&] {
    return Catalog(machine.file_system, kDataDirectory).find_version(kDatasetName, "v1");
  };
  machine.set_error_probability(FileOperation::kRead, 1,
                                fmt::format("logs/{:016x}/frames", find_version()->record.transfer.id));
  restrict_data_to_first_member(fleet.get_world().get_time() + 2s);
  fleet.start_command(0, create_rollback("v1"));
  fleet.run_for(1s);
  fleet.kill_command(0);
  ASSERT_TRUE(find_version()->is_damaged);
  deliver_command(create_rollback("v2"));

  machine.set_error_probability(FileOperation::kRead, 0);

  fleet.run_until_settled();
  EXPECT_TRUE(Catalog(machine.file_system, kDataDirectory).find_usable_version(kDatasetName, "v1"));

  // The same repair, ended by a reload that removes the member.
  machine.set_error_probability(FileOperation::kRead, 1,
                                fmt::format("logs/{:016x}/frames", find_version()->record.transfer.id));
  restrict_data_to_first_member(fleet.get_world().get_time() + 2s);
  fleet.start_command(0, create_rollback("v1"));
  fleet.run_for(1s);
  ASSERT_TRUE(find_version()->is_damaged);
  fleet.reload_roster(0, 0b011);
  machine.set_error_probability(FileOperation::kRead, 0);
  fleet.run_until_exit(0);
  ASSERT_TRUE(fleet.get_result(0).is_delivered);

  fleet.run_until_settled();
  EXPECT_TRUE(Catalog(machine.file_system, kDataDirectory).find_usable_version(kDatasetName, "v1"));
}

TEST_F(Operator, VersionThatHasReplacedACopyKeepsItsLogWhileItsRecordIsUnreadable) {
  const Command send{CommandKind::kSend, "v1", false, 1, kAllNodes};
  deliver_command(send);
  Machine& machine = fleet.get_world().get_receiver(2);
  machine.make_file_unreadable(kDataDirectory / "datasets/dataset/labels/v1/record");
  deliver_command(send, 1);  // Another transfer, whose staging directory receives the first copy.
  deliver_command(create_send(2), 1);

  fleet.set_running_nodes(0b011);
  fleet.run_until_settled();

  const auto version = Catalog(machine.file_system, kDataDirectory).find_usable_version(kDatasetName, "v1");
  ASSERT_TRUE(version);
  EXPECT_THAT(VersionChecker(machine.file_system, kDataDirectory, *version).check_structure(), testing::IsEmpty());
}

TEST_F(Operator, EarlierVersionReopensAfterReadErrorsOnItsLogAndItsRecord) {
  deliver_command(create_send(1));
  deliver_command(create_send(2));
  Machine& machine = fleet.get_world().get_receiver(2);
  const Path root = kDataDirectory / "datasets/dataset";
  const TransferId id =
      Catalog(machine.file_system, kDataDirectory).find_version(kDatasetName, "v1")->record.transfer.id;
  machine.make_file_unreadable(root / fmt::format("logs/{:016x}/frames", id));
  fleet.get_world().run_for(1s);
  machine.make_file_unreadable(root / "labels/v1/record");
  fleet.get_world().run_for(7s);

  fleet.run_until_settled();

  EXPECT_EQ(fleet.get_view(2).open_gates.size(), 2U);
}

}  // namespace
}  // namespace treecast::sim
