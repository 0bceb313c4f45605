#include <gtest/gtest.h>

#include "protocol/standby/lease_table.h"
#include "protocol/standby/standby_command.h"
#include "protocol/stream/fence_conflict.h"

namespace treecast {
namespace {

LeaderQuery build_request(uint64_t candidate_id) {
  return {.name = "name", .candidate_id = candidate_id, .requests_lease = true};
}

Announcement build_push(const std::string& label, uint64_t generation) {
  return {.transfer = {.id = generation, .name = "name", .version = label}, .generation = generation};
}

TEST(LeaseTable, HolderExcludesOthersUntilItsLeaseExpires) {
  LeaseTable table;
  const TimePoint start_time;
  EXPECT_EQ(table.handle_query(build_request(7), 0, start_time), 7U);
  EXPECT_EQ(table.handle_query(build_request(7), 0, start_time + 1s), 7U);
  EXPECT_EQ(table.handle_query(build_request(3), 0, start_time + kLeaseDuration), 7U);
  EXPECT_EQ(table.handle_query(build_request(3), 0, start_time + kLeaseDuration + 1s), 3U);
}

TEST(LeaseTable, ReturnOrAnotherRunEndsTheLease) {
  LeaseTable table;
  table.handle_query(build_request(7), 0, {});
  table.handle_query({.name = "name", .candidate_id = 3}, 0, {});
  EXPECT_EQ(table.handle_query(build_request(3), 0, {}), 7U);
  table.handle_query({.name = "name", .candidate_id = 7}, 0, {});
  EXPECT_EQ(table.handle_query(build_request(3), 0, {}), 3U);
  EXPECT_EQ(table.handle_query(build_request(7), 1, {}), 7U);
}

TEST(StandbyCommand, ContinuedPushPrecedesEveryCommandThatBeganAfterItsLeader) {
  StandbyCommand command({.name = "name", .version = "v2"});
  const StandbyDecision decision = command.decide_action({build_push("v2", 1'000'000)});
  ASSERT_EQ(decision.action, StandbyAction::kContinue);
  const uint64_t generation =
      decision.select_generation_floor(TransferKind::kDataset, 0, 900'000'000, UINT64_MAX).value();
  EXPECT_GT(generation, 1'000'000U);
  EXPECT_LT(generation, 1'010'000U);
  EXPECT_FALSE(decision.may_raise_generation(TransferKind::kDataset));
}

TEST(StandbyCommand, YieldsToAnUnfinishedLaterCommandAndToARetirement) {
  Announcement rollback = build_push("v2", 20);
  rollback.verification_generation = 20;
  FleetObservation retired{build_push("v2", 10)};
  retired.record.decisions.emplace_back().value = {.kind = DecisionKind::kRetirement, .generation = 20};
  for (const FleetObservation& fleet : {{build_push("v3", 20)}, {rollback}, retired}) {
    StandbyCommand command({.name = "name", .version = "v2"});
    command.decide_action({build_push("v2", 10)});
    EXPECT_EQ(command.decide_action(fleet).action, StandbyAction::kYield);
  }
}

TEST(StandbyCommand, YieldsToTheCancellationOfALeaderThatHasASuccessor) {
  StandbyCommand command({.name = "name", .version = "v2"});
  command.decide_action({build_push("v2", 10)});
  FleetObservation fleet{build_push("v2", 20)};
  Announcement& cancellation = fleet.record.cancellations.emplace_back().value = build_push("v2", 10);
  cancellation.phase = TransferPhase::kCancelled;
  EXPECT_EQ(command.decide_action(fleet).action, StandbyAction::kYield);
  // A standby that starts later follows the operator's repetition of the cancelled push.
  EXPECT_EQ(StandbyCommand({.name = "name", .version = "v2"}).decide_action(fleet).action, StandbyAction::kContinue);
}

TEST(StandbyCommand, StartsAfterAnEarlierPushHasStoppedAndAfterItsOwnCanary) {
  Announcement canary = build_push("v2", 10);
  canary.scope = TransferScope::kPartial;
  canary.phase = TransferPhase::kConcluded;
  for (const Announcement& latest : {build_push("v1", 10), canary})
    EXPECT_EQ(StandbyCommand({.name = "name", .version = "v2"}).decide_action({latest}).action, StandbyAction::kStart);
}

TEST(StandbyCommand, FailedLeaderLeadsAgainOnlyAfterASuccessor) {
  StandbyCommand command({.name = "name", .version = "v2"});
  ASSERT_TRUE(command.record_run({StandbyAction::kStart}, {build_push("v2", 10)}));
  EXPECT_EQ(command.decide_action({build_push("v2", 10)}).action, StandbyAction::kReportOwnFailure);
  EXPECT_EQ(command.decide_action({build_push("v2", 20)}).action, StandbyAction::kContinue);
}

TEST(StandbyFence, CancellationBarsOnlyTheFenceOfItsOwnBranch) {
  const Announcement cancellation{
      .transfer = {.id = 1, .kind = TransferKind::kStream}, .generation = 10, .phase = TransferPhase::kCancelled};
  Announcement fence{.transfer = cancellation.transfer, .generation = 2 * kTermSize, .is_fenced = true};
  EXPECT_TRUE(is_fence_of_cancelled_stream(fence, cancellation));
  fence.take_overs = {{kTermSize, 100}};
  EXPECT_FALSE(is_fence_of_cancelled_stream(fence, cancellation));
}

}  // namespace
}  // namespace treecast
