#include <gmock/gmock.h>

#include "sim/fuzz/world.h"

namespace treecast::sim {
namespace {

/// A stream of 32 s. The receivers' spools hold about 6 s of it, and the sender's buffer all of it.
class SpoolSmallerThanBuffer : public testing::Test {
 protected:
  static constexpr uint32_t kReceiverCount = 7;
  static constexpr MemberIndex kFaultyMember = 6;
  static constexpr uint64_t kSpoolSize = 200'000;

  void start_stream(uint32_t max_ejected_count) {
    world.emplace(WorldOptions{.cluster = {.receiver_count = kReceiverCount},
                               .policy = {.max_ejected_count = max_ejected_count},
                               .version_count = 0,
                               .stream_size = 5 * kSpoolSize,
                               .stream_buffer_size = 10 * kSpoolSize,
                               .stream_spool_size = kSpoolSize});
    world->run_for(2s);
    world->get_receiver(kFaultyMember).unhealthy_until = kInfiniteFuture;
  }
  Workload& get_workload() { return *world->get_workloads().front(); }

  void expect_ejection_without_stall(EjectionReason reason) {
    const MemberRecord& record = get_workload().get_session()->get_members()[kFaultyMember];
    world->run_until([&] { return record.is_ejected(); }, 15s);
    EXPECT_EQ(record.notice->reason, reason);
    world->run_until([&] { return !get_workload().get_deliveries().empty(); });
    for (MemberIndex member = 0; member < kFaultyMember; ++member) {
      EXPECT_LT(to_seconds(get_workload().get_longest_stall(member)), 5) << "member " << member;
    }
  }

  std::optional<World> world;
};

TEST_F(SpoolSmallerThanBuffer, DeadMemberIsEjectedWhenTheSpoolsFill) {
  start_stream(3);
  world->get_receiver(kFaultyMember).kill();
  expect_ejection_without_stall(EjectionReason::kUnreachable);
}

TEST_F(SpoolSmallerThanBuffer, LaggingMemberIsEjectedWhenTheSpoolsFill) {
  start_stream(3);
  Domain& host = world->get_cluster().get_network().get_domains(Level::kHost)[kFaultyMember];
  host.downlink.update_parameters([](LinkParameters& link) {
    link.rate = Rate::from_mbit(0.1);
    link.queue_size = 5000;
  });
  expect_ejection_without_stall(EjectionReason::kBelowRateFloor);
}

TEST(SpoolOfFewFrames, MemberWithHungStorageIsEjected) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    World world({.cluster = {.seed = seed, .receiver_count = 5},
                 .policy = {.max_ejected_count = 1},
                 .frames = {.max_payload_size = 16 * kKiB, .average_chunk_size = kKiB},
                 .version_count = 0,
                 .stream_size = 150'000,
                 .stream_spool_size = 15 * kKiB});
    const Workload& workload = *world.get_workloads().front();
    world.run_for(1s);

    ++world.get_receiver(4).storage_hang_count;

    EXPECT_NO_THROW(world.run_until([&] { return !workload.get_deliveries().empty(); })) << "seed " << seed;
  }
}

TEST_F(SpoolSmallerThanBuffer, SenderWaitsAtTheEjectionLimitAndNamesTheCause) {
  start_stream(0);
  world->get_receiver(kFaultyMember).kill();
  world->run_for(20s);
  const SessionProgress progress = get_workload().get_session()->get_progress();
  EXPECT_EQ(to_string(progress.cause), "spool_window");
  EXPECT_EQ(progress.limiting_member, kFaultyMember);
  EXPECT_LE(progress.sent_end - progress.release_offset, kSpoolSize);
  world->get_receiver(kFaultyMember).start();
  world->run_to_completion();
}

}  // namespace
}  // namespace treecast::sim
