#include "scripted_tree.h"

namespace treecast::sim {
namespace {

using PermanentFault = ScriptedTree;

TEST_F(PermanentFault, MemberThatSendsButCannotReceiveIsEjected) {
  run_until_partly_released();
  world.get_receiver(leaf).unhealthy_until = kInfiniteFuture;
  world.get_cluster().block_input({leaf, leaf + 1});
  world.run_until([&] { return !workload.get_deliveries().empty(); }, 2 * kEjectAfter);
  EXPECT_THAT(heal_and_complete(), testing::ElementsAre(leaf));
}

using LateInvitation = ScriptedTree;

TEST_F(LateInvitation, DoesNotMoveReportsAwayFromTheSender) {
  std::optional<Transmission> invitation;
  world.add_send_filter([&](Transmission& transmission) {
    const auto* message = std::get_if<Message>(&transmission.content);
    if (message && std::holds_alternative<Offer>(message->body) && transmission.destination == root)
      invitation = transmission;
    return true;
  });
  run_until_partly_released();
  std::get<Offer>(std::get<Message>(invitation.value().content).body).is_unreported = true;
  world.replay_transmission(*invitation, root);
  for (int step = 0; step < 50; ++step) {
    world.run_for(World::kStepInterval);
    ASSERT_THAT(get_snapshot(root).parents, testing::ElementsAre(kSenderIndex));
  }
}

TEST(StaleSenderState, StreamFailsIfMembersHoldMoreThanItsSpool) {
  World world({.version_count = 0, .stream_size = 400'000});
  Workload& workload = *world.get_workloads().front();
  Machine& sender = workload.get_sender_machine();
  world.get_receiver(0).kill();  // Holds the release point, which the backup would otherwise lower.
  world.run_for(3s);
  const MemoryFileSystem backup = sender.file_system.copy_durable_state();
  const Offset backup_end = workload.get_session()->get_progress().sent_end;
  world.run_until([&] { return workload.get_session()->get_members()[1].confirmed_end > backup_end + 60'000; });
  sender.replace_disk(backup);
  sender.start();
  world.run_until([&] { return !workload.get_failures().empty(); });
  EXPECT_THAT(workload.get_failures().front(), testing::HasSubstr("restore from a backup"));
}

}  // namespace
}  // namespace treecast::sim
