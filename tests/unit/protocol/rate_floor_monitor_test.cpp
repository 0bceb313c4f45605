#include "protocol/receiver/rate_floor_monitor.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

TEST(RateFloorMonitorTest, ViolationNeedsAWholeObservedWindow) {
  RateFloorMonitor monitor(Rate::from_mbit(1), 3s);
  monitor.update({}, true, TimePoint{});
  for (Duration time = 60s; time < 63s; time += 100ms) {
    monitor.update({.fetched_size = static_cast<uint64_t>((time - 60s) / 1ms)}, true, TimePoint(time));
    EXPECT_FALSE(monitor.get_violation());
  }
  monitor.update({.fetched_size = 3000}, true, TimePoint(63s));
  EXPECT_EQ(monitor.get_violation(), Rate::from_bytes(1000, 1s));
}

TEST(RateFloorMonitorTest, StallIsAViolationOnlyAfterTheTimeForAFailover) {
  RateFloorMonitor monitor(Rate::from_mbit(1), 3s);
  for (Duration time = 0s; time <= 7s; time += 100ms) {
    monitor.update({}, true, TimePoint(time));
    EXPECT_EQ(monitor.get_violation().has_value(), time == 7s);
  }
}

TEST(RateFloorMonitorTest, StoringEarlierArrivalsIsProgress) {
  RateFloorMonitor monitor(Rate::from_mbit(1), 3s);
  for (Duration time = 0s; time <= 20s; time += 100ms) {
    monitor.update({.fetched_size = 100'000'000, .stored_size = Rate::from_mbit(2).get_byte_count(time)}, true,
                   TimePoint(time));
    EXPECT_FALSE(monitor.get_violation().has_value());
  }
}

}  // namespace
}  // namespace treecast
