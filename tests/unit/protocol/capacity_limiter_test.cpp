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
      std::vector<RateBucket> backlogged_rates = capacities;
      std::erase_if(backlogged_rates, [&](const RateBucket& bucket) { return bucket.rate >= rate; });
      rate = limiter.limit_rate(min_rate, Rate::from_mbit(600), backlogged_rates, now);
      sum += rate.to_mbit();
    }
    return sum / sample_count;
  }

  CapacityLimiter limiter{1000};
  TimePoint now;
  Rate rate;
  Rate min_rate;
  std::vector<RateBucket> capacities{{Rate::from_mbit(450), 10, 7}};
};

TEST_F(CapacityLimiterTest, SettlesJustBelowTheCapacityOfAFewBusyMembers) {
  run_for(10s);
  const double mean_rate = run_for(20s);
  EXPECT_LE(mean_rate, 450);
  EXPECT_GE(mean_rate, 450 * 0.93);
}

TEST_F(CapacityLimiterTest, ReturnsToTheNetworkLimitWhenTheMembersRecover) {
  run_for(10s);
  capacities.clear();
  run_for(3s);
  EXPECT_EQ(run_for(5s), 600);
}

TEST_F(CapacityLimiterTest, IgnoresOneMemberInAThousand) {
  capacities.front().member_count = 1;
  EXPECT_EQ(run_for(10s), 600);
}

TEST_F(CapacityLimiterTest, OwnDecreaseAdmitsNoSlowerMembers) {
  capacities.clear();
  run_for(5s);
  capacities = {{Rate::from_mbit(240), 10, 1}, {Rate::from_mbit(330), 10, 2}, {Rate::from_mbit(450), 10, 7}};
  run_for(60s);
  EXPECT_GE(run_for(20s), 450 * 0.93);
  EXPECT_EQ(limiter.get_limiting_bucket().value_or(RateBucket{}).slowest_member, 7);
}

TEST_F(CapacityLimiterTest, RecoversFromTheMinimumRateAndNotFromBelowIt) {
  min_rate = Rate::from_mbit(500);
  run_for(10s);
  EXPECT_EQ(run_for(60s), 500);
  capacities.clear();
  run_for(2s);
  EXPECT_EQ(run_for(1s), 600);
}

}  // namespace
}  // namespace treecast
