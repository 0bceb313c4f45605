#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "generators.h"
#include "protocol/head/repair_queue.h"

namespace treecast {
namespace {

RC_GTEST_PROP(RepairQueueTest, RepeatsOnlyPacketsUpToTheEchoedTimestamp, ()) {
  const Timestamp first_timestamp = generate_integer(0, 40) - 20;  // Often wraps around within the batch.
  const uint32_t echoed_count = generate_integer(0, 13);
  const Range positions{0, 950};
  RepairQueue queue;
  RC_ASSERT(queue.record_sent(positions, first_timestamp, 100) == positions.size());
  const bool is_in_flight = queue.apply_request(
      {.echoed_timestamp = first_timestamp + echoed_count - 1, .scope = positions, .missing = {positions}}, 0);
  const Range lost = positions.intersect({0, uint64_t{100} * echoed_count});
  RC_ASSERT(queue.get_pending() == RangeSet{lost});
  RC_ASSERT(is_in_flight == (lost != positions));
}

TEST(RepairQueueTest, RequestReplacesOnlyItsScope) {
  RepairQueue queue;
  queue.apply_request({.scope = {0, 100}, .missing = {{10, 90}}}, 0);
  queue.apply_request({.scope = {0, 50}, .missing = {{20, 30}}}, 0);
  EXPECT_EQ(queue.get_pending(), (RangeSet{{20, 30}, {50, 90}}));
}

TEST(RepairQueueTest, DeferredPositionsResumeWhenTheyArrive) {
  RepairQueue queue;
  queue.apply_request({.scope = {0, 100}, .missing = {{10, 90}}}, 0);
  queue.defer({10, 90});
  EXPECT_TRUE(queue.get_pending().empty());
  queue.resume_deferred({0, 40});
  EXPECT_EQ(queue.get_pending(), (RangeSet{{10, 40}}));
  EXPECT_TRUE(queue.has_deferred());
}

}  // namespace
}  // namespace treecast
