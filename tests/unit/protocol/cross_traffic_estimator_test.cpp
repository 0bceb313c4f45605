#include "protocol/rate/cross_traffic_estimator.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

/// Starts after 5 s on a 100 Mbit/s link that never had a queue.
struct CrossTrafficEstimatorTest : testing::Test {
  static constexpr Duration kInterval = 40ms;

  CrossTrafficEstimatorTest() { run_for(5s, 100, /*is_congested=*/false); }

  /// The samples alternate between `noise_mbit` below and above `goodput_mbit`. Returns the time spent yielding.
  Duration run_for(Duration duration, double goodput_mbit, bool is_congested, double noise_mbit = 0) {
    Duration yielding_time{};
    for (int index = 0; index < duration / kInterval; ++index) {
      const RateSample sample{.interval = kInterval,
                              .goodput = Rate::from_mbit(goodput_mbit + (index % 2 == 0 ? -noise_mbit : noise_mbit)),
                              .signals = {.queueing_delay = is_congested ? 10ms : 0ms},
                              .is_from_group = true,
                              .sender_rate = Rate::from_mbit(100)};
      average_goodput = update_average(average_goodput, sample.goodput, kInterval, 500ms);
      estimator.record_goodput(sample, average_goodput);
      if (is_congested) estimator.record_congestion(sample, index == 0);
      if (estimator.get_yielding_rate()) yielding_time += kInterval;
    }
    return yielding_time;
  }

  CrossTrafficEstimator estimator;
  Rate average_goodput;
};

TEST_F(CrossTrafficEstimatorTest, YieldsAMultipleOfASmallShare) {
  run_for(1s, 97, /*is_congested=*/true);
  EXPECT_NEAR(estimator.get_yielding_rate().value_or(Rate{}).to_mbit(), 82, 1);
}

TEST_F(CrossTrafficEstimatorTest, KeepsYieldingOnlyToTrafficThatGrows) {
  EXPECT_GT(run_for(20s, 70, /*is_congested=*/true), 19s);
  EXPECT_LT(run_for(20s, 97, /*is_congested=*/true), 6s);
}

TEST_F(CrossTrafficEstimatorTest, KeepsYieldingToTrafficThatGrowsBetweenEpisodes) {
  const Rate goodput = Rate::from_mbit(60);
  for (int episode = 0; episode < 10; ++episode) {
    run_for(200ms, 88, /*is_congested=*/true);
    const RateSample sample{.interval = kInterval,
                            .goodput = goodput,
                            .signals = {.queueing_delay = 4ms},
                            .is_from_group = true,
                            .sender_rate = goodput};
    for (int index = 0; index < 50; ++index) estimator.record_goodput(sample, goodput);
  }
  EXPECT_GT(run_for(1s, 88, /*is_congested=*/true), 0s);
}

TEST_F(CrossTrafficEstimatorTest, OneEpisodeAtTheCapacityEndsTheYield) {
  ASSERT_GT(run_for(1s, 70, /*is_congested=*/true), 0s);
  EXPECT_EQ(run_for(120ms, 100, /*is_congested=*/true), 0s);
}

TEST_F(CrossTrafficEstimatorTest, NoisySamplesAreNotOtherTraffic) {
  for (int episode = 0; episode < 20; ++episode) {
    run_for(800ms, 95, /*is_congested=*/false, 20);
    EXPECT_EQ(run_for(120ms, 100, /*is_congested=*/true, 20), 0s);
  }
}

}  // namespace
}  // namespace treecast
