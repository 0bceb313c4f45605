#include "protocol/sweep_timer.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

TEST(SweepTimer, EveryPollOfAFewItemsIsASweep) {
  SweepTimer timer;
  for (int count = 0; count < 3; ++count) {
    EXPECT_TRUE(timer.start_poll(10, TimePoint{}));
    EXPECT_EQ(timer.get_deadline(), kInfiniteFuture);
  }
}

TEST(SweepTimer, VisitsPerSecondDoNotGrowWithTheItemCount) {
  for (const size_t item_count : {20, 100, 1000}) {
    SweepTimer timer;
    size_t visit_count = 0;
    for (TimePoint now; now < TimePoint(10s); now += 100us)
      visit_count += timer.start_poll(item_count, now) * item_count;
    EXPECT_LT(visit_count, 20'000) << item_count;
  }
}

TEST(SweepTimer, OneSweepFollowsAnEventWithinASecond) {
  SweepTimer timer;
  EXPECT_TRUE(timer.start_poll(100'000, TimePoint{}));
  EXPECT_FALSE(timer.start_poll(100'000, TimePoint(1ms)));
  EXPECT_EQ(timer.get_deadline(), TimePoint(1s));
  EXPECT_TRUE(timer.start_poll(100'000, timer.get_deadline()));
  EXPECT_EQ(timer.get_deadline(), kInfiniteFuture);
}

TEST(SweepTimer, ItemStaysActiveBeforeItsDeadlineAndAfterItsUse) {
  SweepTimer timer;
  timer.start_poll(100'000, TimePoint(10s));
  EXPECT_TRUE(timer.must_stay_active(TimePoint(10'500ms)));
  EXPECT_TRUE(timer.must_stay_active(kInfiniteFuture, TimePoint(9500ms)));
  EXPECT_FALSE(timer.must_stay_active(TimePoint(11s), TimePoint(8s)));
}

}  // namespace
}  // namespace treecast
