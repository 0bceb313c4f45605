#include "scripted_tree.h"

namespace treecast::sim {
namespace {

class AbsentMember : public testing::TestWithParam<uint32_t> {};

TEST_P(AbsentMember, GetsItsNoticeWithinTwoSecondsOfAStartAfterTheVerdict) {
  constexpr uint32_t kMemberCount = 12;
  const MemberIndex absent = GetParam();
  World world({.cluster = {.receiver_count = kMemberCount},
               .policy = {.eject_after = 5s, .max_ejected_count = 1},
               .dataset_size = 20'000});
  world.run_for(World::kStepInterval);
  Machine& machine = world.get_receiver(absent);
  machine.unhealthy_until = kInfiniteFuture;
  machine.replace_disk({});
  const Workload& workload = *world.get_workloads().front();
  world.run_until([&] { return !workload.get_deliveries().empty(); });
  world.run_for(10s + absent * 370ms);
  const auto has_notice = [&] {
    const std::vector<TransferSnapshot> snapshots = get_snapshots(world.get_cluster().get_node(absent));
    return !snapshots.empty() && snapshots[0].ejection_reason == EjectionReason::kUnreachable;
  };

  machine.start();

  world.run_until(has_notice, 2s);
  // The repetitions end: each member offers the announcement to one neighbour every 2 s.
  world.run_for(10s);
  uint32_t offer_count = 0;
  world.add_send_filter([&](Transmission& transmission) {
    const auto* message = std::get_if<Message>(&transmission.content);
    offer_count += message && std::holds_alternative<Offer>(message->body) ? 1 : 0;
    return true;
  });
  world.run_for(10s);
  EXPECT_LE(offer_count, kMemberCount * 5);
}

INSTANTIATE_TEST_SUITE_P(EachIndex, AbsentMember, testing::Range(0U, 12U));

}  // namespace
}  // namespace treecast::sim
