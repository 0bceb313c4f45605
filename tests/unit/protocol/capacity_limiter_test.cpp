#include "protocol/sender/capacity_limiter.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

/// A fleet whose network carries 600 Mbit/s, and in which some members have a backlog above their capacity.
class CapacityLimiterTest : public testing::Test {
 protected:
  /// Returns the sender's mean rate in Mbit/s.
  double run_for(Duration duration) {
    constexpr Duration kInterval = 100ms;
    double sum = 0;
    int sample_count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += kInterval, ++sample_count) {
      rate = limiter.limit_rate(Rate::from_mbit(600), rate > capacity ? busy_share : 0, now);
      sum += rate.to_mbit();
    }
    return sum / sample_count;
  }

  CapacityLimiter limiter;
  TimePoint now;
  Rate rate;
  double busy_share = 0.01;
  Rate capacity = Rate::from_mbit(450);
};

TEST_F(CapacityLimiterTest, SettlesJustBelowTheCapacityOfAFewBusyMembers) {
  run_for(10s);
  const double mean_rate = run_for(20s);
  EXPECT_LE(mean_rate, 450);
  EXPECT_GE(mean_rate, 450 * 0.93);
}

TEST_F(CapacityLimiterTest, ReturnsToTheNetworkLimitWhenTheMembersRecover) {
  run_for(10s);
  capacity = kUnlimitedRate;
  run_for(3s);
  EXPECT_EQ(run_for(5s), 600);
}

TEST_F(CapacityLimiterTest, IgnoresOneMemberInAThousand) {
  busy_share = 0.001;
  EXPECT_EQ(run_for(10s), 600);
}

}  // namespace
}  // namespace treecast
