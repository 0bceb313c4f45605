// Ways in which an acknowledgment tree can make a sender believe wrongly that every receiver has the data.

#include "pull_traffic.h"
#include "scripted_tree.h"

namespace treecast::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Race : public ScriptedTree {
 protected:
  Race() {
    intercept_reports([this](Report&, const Transmission& transmission) { reports_.push_back(transmission); });
  }

  /// Delivers every earlier report again, the newest first.
  void replay_reports() {
    for (const Transmission& report : std::vector(reports_.rbegin(), reports_.rend())) {
      world.replay_transmission(report, report.destination);
    }
  }
  void move_leaf_to_another_parent() {
    world.get_cluster().get_network().add_partition({{head, head + 1}}, {{leaf, leaf + 1}});
    world.run_until([&] { return get_snapshot(leaf).parents != std::vector{head}; }, 10s);
  }

 private:
  std::vector<Transmission> reports_;
};

// A head's complete copy says nothing about its children, and is gone when the head dies.
TEST_F(Race, HeadCompletesAheadOfItsChildAndDies) {
  run_until_partly_released();
  member_without_data = leaf;
  run_until_published(head);
  world.get_receiver(head).cut_power();
  expect_sender_waits_for(leaf, 5s);
  member_without_data.reset();
  world.run_until([&] { return get_snapshot(leaf).state == TransferState::kComplete; }, 10s);
  EXPECT_THAT(heal_and_complete(), IsEmpty());
}

// When a head drops a silent child, the minimum over its remaining children jumps ahead.
TEST_F(Race, ParentTimesOutItsSlowestChild) {
  run_until_partly_released();
  isolate_member(leaf);
  expect_sender_waits_for(leaf, kEjectAfter - 1s);
  EXPECT_THAT(get_snapshot(head).children, ElementsAre(sibling));
  EXPECT_THAT(heal_and_complete(), IsEmpty());
}

// Between leaving one parent and reporting to the next, a member is in no head's report.
TEST_F(Race, MovingMemberIsCoveredByNeitherParent) {
  run_until_partly_released();
  member_without_data = leaf;
  const TimePoint end_time = world.get_time() + 8s;
  intercept_reports([&](Report& report, const Transmission& transmission) {
    if (transmission.source == leaf && world.get_time() < end_time) report.summary = {};
  });
  move_leaf_to_another_parent();
  expect_sender_waits_for(leaf, end_time - world.get_time());
  EXPECT_THAT(heal_and_complete(), IsEmpty());
}

// The old and the new parent both report a member, so the total is right although another member is missing.
TEST_F(Race, MemberCoveredByTwoParentsHidesAMissingMember) {
  run_until_partly_released();
  isolate_member(sibling);
  run_until_published(leaf);
  move_leaf_to_another_parent();
  expect_sender_waits_for(sibling, 3s);
  EXPECT_THAT(heal_and_complete(), IsEmpty());
}

// "All my children are complete" is vacuously true for a head that has just restarted.
TEST_F(Race, RestartedHeadHasNoChildren) {
  run_until_partly_released();
  isolate_member(leaf);
  isolate_member(sibling);
  world.get_receiver(head).kill();
  world.get_receiver(head).start();
  run_until_published(head);
  expect_sender_waits_for(leaf, 3s);
  EXPECT_THAT(heal_and_complete(), IsEmpty());
}

// A high offset from before a member joined must not be applied to the member list from after it.
TEST_F(Race, OldOffsetMeetsNewerMemberList) {
  world.get_receiver(leaf).kill();
  world.run_for(1s + RosterQuorum::kAbsentVoterTimeout);
  ASSERT_TRUE(get_record(head).published_time);
  world.get_receiver(leaf).max_job_latency = 1s;
  world.get_receiver(leaf).start();
  world.run_until([&] { return get_record(leaf).last_seen_time.has_value(); });
  world.get_receiver(leaf).get_node().pause();
  replay_reports();
  expect_sender_waits_for(leaf, 3s);
  world.get_receiver(leaf).get_node().resume();
  EXPECT_THAT(heal_and_complete(), IsEmpty());
}

// A head that gave up after many repairs, and treated the bytes as stored, would confirm a gap.
TEST_F(Race, RepairsAreLostBeyondAnyRetryLimit) {
  run_until_partly_released();
  member_without_data = leaf;
  expect_sender_waits_for(leaf, 4 * kEjectAfter);
  EXPECT_THAT(heal_and_complete(), IsEmpty());
}

// The sender must infer a failure from its roster, since no report of it may arrive.
TEST_F(Race, FailureReportIsLost) {
  intercept_reports([](Report& report, const Transmission&) { report.summary.faults.clear(); });
  run_until_partly_released();
  world.get_receiver(leaf).set_error_probability(FileOperation::kWrite, 1);
  expect_sender_waits_for(leaf, 5s);
  world.get_receiver(leaf).kill();
  world.run_for(kEjectAfter + 3s);
  EXPECT_THAT(heal_and_complete(), ElementsAre(leaf));
}

// Bytes that were acknowledged from the page cache would be missing after these power cuts.
TEST_F(Race, PowerFailsRightAfterEachConfirmation) {
  run_until_partly_released();
  member_without_data = sibling;
  while (!get_record(leaf).published_time) {
    const Offset confirmed_end = get_record(leaf).confirmed_end;
    world.run_until([&] { return get_record(leaf).confirmed_end > confirmed_end || get_record(leaf).published_time; });
    world.get_receiver(leaf).cut_power();
    world.run_for(100ms);
    world.get_receiver(leaf).start();
  }
  EXPECT_THAT(heal_and_complete(), IsEmpty());
}

// The name returns with an empty disk, while the claims of its earlier incarnation are still in the network.
TEST_F(Race, DiskIsWipedAndOldClaimsArrive) {
  run_until_partly_released();
  member_without_data = sibling;
  run_until_published(leaf);
  world.get_receiver(leaf).replace_disk({});
  world.get_receiver(leaf).start();
  world.run_until([&] { return !get_record(leaf).published_time; });
  member_without_data = leaf;
  replay_reports();
  expect_sender_waits_for(leaf, 5s);
  EXPECT_THAT(heal_and_complete(), IsEmpty());
}

// Every byte arrives, but a head has altered some.
TEST_F(Race, HeadForwardsCorruptData) {
  run_until_partly_released();
  world.add_send_filter([&](Transmission& transmission) {
    if (transmission.source == head) corrupt_payload(transmission);
    return true;
  });
  EXPECT_THAT(heal_and_complete(), IsEmpty());
  EXPECT_GT(get_snapshot(leaf).replica.corrupt_frame_count, 0);
}

class MulticastRace : public ScriptedTree {
 protected:
  MulticastRace() : ScriptedTree(DataPath::kMulticast) {}
};

// No later packet reveals the loss of the last ones.
TEST_F(MulticastRace, LastPacketsAreLostForEveryMember) {
  uint32_t dropped_run_count = 0;
  world.add_send_filter([&](Transmission& transmission) {
    const auto* run = std::get_if<DataRun>(&transmission.content);
    const bool is_tail =
        run && run->header.is_from_group && run->header.offset > world.get_options().dataset_size - 5000;
    dropped_run_count += is_tail;
    return !is_tail;
  });
  EXPECT_THAT(heal_and_complete(), IsEmpty());
  EXPECT_GT(dropped_run_count, 0);
}

class JoinRace : public ScriptedTree, public testing::WithParamInterface<int> {};

// The last member starts just as the sender ejects it and declares delivery. It is either awaited or listed.
TEST_P(JoinRace, MemberJoinsDuringTheVerdict) {
  world.get_receiver(leaf).kill();
  world.run_for(kEjectAfter + GetParam() * 1ms);
  EXPECT_THAT(heal_and_complete(), testing::IsSubsetOf({leaf}));
  const MemberRecord& record = workload.get_deliveries().at(0)[leaf];
  EXPECT_TRUE(record.is_ejected() || record.published_time);
}

INSTANTIATE_TEST_SUITE_P(MillisecondsAfterTimeout, JoinRace, testing::Range(-900, 200, 100));

// A restarted sender that forgot an ejection would contradict the notice that it signed.
TEST_F(Race, SenderRestartsAfterAnEjection) {
  run_until_partly_released();
  member_without_data = sibling;
  world.get_receiver(leaf).kill();
  world.run_until([&] { return get_record(leaf).is_ejected(); });
  workload.get_sender_machine().cut_power();
  workload.change_sender_address();
  workload.get_sender_machine().start();
  expect_sender_waits_for(sibling, 3s);
  EXPECT_THAT(heal_and_complete(), ElementsAre(leaf));
}

// The head still answers its children, but reaches nobody else, so they would wait for it forever.
TEST_F(Race, HeadIsCutOffUpwardButStillSendsHeartbeats) {
  run_until_partly_released();
  RangeSet others{{0, kMaxOffset}};
  for (const MemberIndex member : {head, leaf, sibling}) others.erase({member, member + 1});
  world.get_cluster().get_network().add_partition({{head, head + 1}}, others);
  run_until_published(leaf);
  EXPECT_THAT(heal_and_complete(), IsEmpty());
}

}  // namespace
}  // namespace treecast::sim
