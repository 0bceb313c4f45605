#include <gmock/gmock.h>

#include "sim/fuzz/world.h"

namespace treecast::sim {
namespace {

/// One member of a stream changes each message that it sends for five seconds.
class UnsignedStreamReport : public testing::Test {
 protected:
  template <typename Body>
  void expect_delivery_despite(std::function<void(Body&)> rewrite) {
    world.get_receiver(root).unhealthy_until = kInfiniteFuture;
    world.add_send_filter([this, rewrite](Transmission& transmission) {
      auto* message = std::get_if<Message>(&transmission.content);
      auto* body = message && message->origin == root ? std::get_if<Body>(&message->body) : nullptr;
      if (body && world.get_time() < TimePoint(5s)) rewrite(*body);
      return true;
    });
    const Workload& workload = *world.get_workloads().front();
    world.run_to_completion();
    EXPECT_THAT(workload.get_failures(), testing::IsEmpty());
    EXPECT_EQ(std::ranges::count_if(workload.get_deliveries().at(0), &MemberRecord::is_ejected), 0);
  }

  World world{{.version_count = 0, .stream_size = 400'000}};
  const MemberIndex root = world.get_cluster().get_topology()->plan.get_children(0, kSenderIndex)[0];
};

TEST_F(UnsignedStreamReport, ReceivedEndBeyondTheLogDoesNotFailTheSender) {
  expect_delivery_despite<Request>([](Request& request) { request.received_end = kMaxOffset - 1; });
}

TEST_F(UnsignedStreamReport, ClaimOfAnotherBranchDoesNotFailTheSender) {
  expect_delivery_despite<Report>([&](Report& report) {
    report.summary.claims.push_back({.members = {Range::from_value(root ^ 1)}, .durable_end = 1'000'000, .run_id = 7});
  });
}

TEST_F(UnsignedStreamReport, VersionConflictDoesNotFailTheSender) {
  expect_delivery_despite<Report>([&](Report& report) {
    report.summary.faults.push_back({root, EjectionReason::kVersionConflict});
  });
}

}  // namespace
}  // namespace treecast::sim
