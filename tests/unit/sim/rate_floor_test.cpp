#include <gmock/gmock.h>

#include "sim/fuzz/world.h"

namespace treecast::sim {
namespace {

TEST(RateFloor, VerifyingSkippedBytesCountsAsProgress) {
  WorldOptions options{.cluster = {.receiver_count = 1},
                       .policy = {.max_ejected_count = 0},
                       .frames = {.max_payload_size = 32 * kKiB, .average_chunk_size = 4 * kKiB},
                       .version_count = 2,
                       .dataset_size = 20'000'000};
  options.announcement.max_rate = Rate::from_mbit(100);
  options.announcement.min_rate = Rate::from_mbit(0.1);
  World world(options);
  const Workload& workload = *world.get_workloads().front();
  world.run_until([&] { return !workload.get_deliveries().empty(); });
  world.get_receiver(0).max_job_latency = 500ms;
  world.get_receiver(0).unhealthy_until = kInfiniteFuture;
  world.run_until([&] { return workload.get_deliveries().size() == 2 || !workload.get_failures().empty(); }, 10min);
  EXPECT_THAT(workload.get_failures(), testing::IsEmpty());
}

}  // namespace
}  // namespace treecast::sim
