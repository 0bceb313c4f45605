#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "generators.h"
#include "null_transport.h"
#include "protocol/sender/rate_governor.h"

namespace treecast {
namespace {

RC_GTEST_PROP(FollowedBucketTest, IgnoresASlowMinorityAndFollowsASlowMajority, ()) {
  const uint32_t minority_count = generate_integer(1, 100);
  const uint32_t majority_count = minority_count * generate_integer(4, 50);
  const Rate slow_rate = Rate::from_mbit(generate_integer(1, 300));
  const Rate fast_rate = Rate::from_mbit(1000);
  const auto select_rate = [&](uint32_t slow_count, uint32_t fast_count) {
    return select_followed_bucket({{slow_rate, slow_count}, {fast_rate, fast_count}}).rate;
  };
  RC_ASSERT(select_rate(minority_count, majority_count) == fast_rate);
  RC_ASSERT(select_rate(majority_count, minority_count) == slow_rate);
}

struct RateGovernorTest : testing::Test {
  static RateBucket describe_paths(double mbit, uint32_t member_count,
                                   RateLimitCause cause = RateLimitCause::kProbing) {
    return {RateEstimate{Rate::from_mbit(mbit), cause}.get_limit(), member_count, 0, cause};
  }
  /// Returns the pacing rate in Mbit/s.
  double run_for(Duration duration, Duration feedback_silence = 0s) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 10ms) {
      sent_byte_count += std::min(governor.get_decision().rate, Rate::from_mbit(100)).get_byte_count(10ms);
      governor.sample_send_queue(sent_byte_count, now);
      governor.update_pacing_rate(statistics, roots, feedback_silence, now);
    }
    return governor.get_decision().rate.to_mbit();
  }

  NullTransport transport;
  Environment environment{transport};
  TransferContext context{environment,
                          {{.run_size = 1}},
                          kSenderIndex,
                          build_topology(build_roster({{"n0", Address::from_ipv4(1, 1), "site", "rack"}}), {})};
  RateGovernor governor{context};
  SubtreeStatistics statistics{.path_limits = {describe_paths(100, 100)}, .capacities = {{kUnlimitedRate, 100}}};
  std::vector<RootLimit> roots;
  uint64_t sent_byte_count = 0;
  TimePoint now;
};

TEST_F(RateGovernorTest, RepeatedFeedbackDoesNotCompound) {
  EXPECT_NEAR(run_for(10s), 250, 0.1);
  statistics.path_limits = {describe_paths(90, 100, RateLimitCause::kQueueing)};
  EXPECT_NEAR(run_for(10s), 90, 0.1);
}

TEST_F(RateGovernorTest, ProbeAfterCongestionStartsSmall) {
  statistics.path_limits = {describe_paths(100, 100, RateLimitCause::kQueueing)};
  run_for(1s);
  statistics.path_limits = {describe_paths(100, 100)};
  EXPECT_LT(run_for(200ms), 102);
  EXPECT_GT(run_for(1s), 200);
}

TEST_F(RateGovernorTest, CapacityOfAQuarterLimitsTheRateAndThatOfAFewDoesNot) {
  statistics.capacities = {{Rate::from_mbit(95), 5, 0, RateLimitCause::kStorage}, {kUnlimitedRate, 95}};
  EXPECT_GT(run_for(1s), 200);
  statistics.capacities[0].member_count = 40;
  EXPECT_NEAR(run_for(1s), 95, 0.1);
  EXPECT_EQ(governor.get_decision().cause, RateLimitCause::kStorage);
}

TEST_F(RateGovernorTest, MostRootsLimitTheRateBeforeAnyReport) {
  roots = {{0, kMaxOffset, Rate::from_mbit(50)}, {1}, {2}};
  EXPECT_GT(run_for(1s), 200);
  roots[1].path_limit = Rate::from_mbit(60);
  EXPECT_NEAR(run_for(10ms), 60, 0.1);
}

TEST_F(RateGovernorTest, QueueOfTheOwnInterfaceTakesAboutHalfOfTheRate) {
  run_for(3s);
  transport.queued_size = 200'000;
  run_for(10ms);
  double min_mbit = 100;
  for (int step = 0; step < 150; ++step) {
    const double mbit = run_for(10ms);
    statistics.path_limits = {describe_paths(std::min(mbit, 100.0), 100)};
    min_mbit = std::min(min_mbit, mbit);
  }
  EXPECT_NEAR(min_mbit, 45, 12);
}

TEST_F(RateGovernorTest, RateIsCutWithoutFeedback) {
  run_for(1s);
  EXPECT_LE(run_for(10ms, 3s), kLowestRate.to_mbit());
}

}  // namespace
}  // namespace treecast
