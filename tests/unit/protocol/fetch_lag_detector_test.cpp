#include "protocol/receiver/fetch_lag_detector.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

/// Rates are in bytes per sample of 100 ms. The window holds 25 samples at a rate of 1000.
FetchLagDetector run_for_three_seconds(uint64_t child_rate, uint64_t parent_rate, uint64_t initial_lag) {
  FetchLagDetector detector;
  for (int index = 0; index <= 30; ++index) {
    const Offset needed_offset = index * child_rate;
    detector.update(
        {needed_offset, initial_lag + index * parent_rate, needed_offset + 25'000, TimePoint{index * 100ms}}, 1ms);
  }
  return detector;
}

TEST(FetchLagDetector, ChildThatFollowsItsParentIsNotBehind) {
  EXPECT_FALSE(run_for_three_seconds(1000, 1000, 3000).is_behind());
}

TEST(FetchLagDetector, GrowingLagIsADeficit) {
  EXPECT_EQ(run_for_three_seconds(250, 1000, 3000).get_deficit_period_count(), 4);
}

TEST(FetchLagDetector, LongLagBehindAnIdleParentIsADeficit) {
  EXPECT_EQ(run_for_three_seconds(250, 0, 100'000).get_deficit_period_count(), 4);
}

TEST(FetchLagDetector, CatchingUpIsNoDeficit) {
  const FetchLagDetector detector = run_for_three_seconds(1000, 900, 100'000);
  EXPECT_TRUE(detector.is_behind());
  EXPECT_EQ(detector.get_deficit_period_count(), 0);
}

}  // namespace
}  // namespace treecast
