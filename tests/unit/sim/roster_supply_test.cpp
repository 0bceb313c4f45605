// A sender needs each roster that the members' records name.

#include "operator_fixture.h"
#include "storage/fs/file_operations.h"

namespace treecast::sim {
namespace {

const Path kRosterDirectory = kDataDirectory / "rosters";

TEST_F(Operator, SenderFetchesARosterFromAnotherMemberThanTheFirstToAnswer) {
  deliver_command({CommandKind::kSend, "v1", false, 1, 0b011});
  fleet.set_running_nodes(0b101);
  deliver_command({CommandKind::kSend, "v2", false, 2, 0b011});
  // Member 1 keeps an older record, and lacks the roster that it names.
  remove_recursively(fleet.get_world().get_receiver(1).file_system, kRosterDirectory);
  drop_messages([](const Message& message, const Transmission& transmission) {
    return transmission.source == 1 && std::holds_alternative<ObjectQuery>(message.body);
  });
  fleet.set_running_nodes(0b010);
  fleet.start_command(1, {CommandKind::kSend, "v3", false, 3, kAllNodes, 0b100});
  fleet.run_for(1s);

  fleet.set_running_nodes(kAllNodes);
  fleet.run_until_exit(1);

  EXPECT_TRUE(fleet.get_result(1).is_delivered) << fleet.get_result(1).failure;
}

TEST(DestroyedRoster, SenderWaitsAndDeliversWithTheOptionThatItAdvises) {
  World world({.cluster = {.receiver_count = 2}, .version_count = 2});
  Workload& workload = *world.get_workloads().front();
  workload.change_roster({{0, 1}});
  world.run_until([&] { return !workload.get_deliveries().empty(); });
  Machine& holder = world.get_receiver(1);
  MemoryFileSystem disk = holder.file_system;
  remove_recursively(disk, kRosterDirectory);
  disk.sync_directory(kDataDirectory);
  holder.replace_disk(disk);
  holder.start();
  workload.change_roster({});

  world.run_for(30s);
  ASSERT_NE(workload.get_session(), nullptr);
  EXPECT_EQ(workload.get_session()->get_progress().cause, RateLimitCause::kMajority);

  world.run_to_completion();
}

}  // namespace
}  // namespace treecast::sim
