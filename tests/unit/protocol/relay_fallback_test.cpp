#include "protocol/sender/relay_fallback.h"

#include <gtest/gtest.h>

#include "null_transport.h"

namespace treecast {
namespace {

constexpr Rate kLowRate = Rate::from_mbit(1);
constexpr Rate kHighRate = Rate::from_mbit(40);
constexpr RelayFallback::Sample kPolicedSample{
    .sent_rate = kLowRate, .pacing_rate = kLowRate, .is_group_policed = true};

struct RelayFallbackTest : testing::Test {
  /// Repeats `sample` until the group is suspended or resumed, and returns the elapsed time, at most 1 h.
  Duration run_until_change(RelayFallback::Sample sample) {
    sample.interval = 50ms;
    const TimePoint start_time = now;
    const bool was_suspended = fallback.is_group_suspended();
    while (fallback.is_group_suspended() == was_suspended && now - start_time < 1h) {
      fallback.update(sample, now += sample.interval);
    }
    return now - start_time;
  }

  NullTransport transport;
  Environment environment{transport, [] { return 1; }, [](LogLevel, const std::string&) {}};
  TransferContext context{environment};
  RelayFallback fallback{context};
  TimePoint now;
};

TEST_F(RelayFallbackTest, FasterRelayLastsFiveMinutesAfterItsTrial) {
  EXPECT_EQ(run_until_change(kPolicedSample), 2s);
  EXPECT_EQ(run_until_change({.sent_rate = kHighRate}), 5s + 5min);
  EXPECT_EQ(run_until_change({.sent_rate = kHighRate}), 1h);
}

TEST_F(RelayFallbackTest, RelayThatMeetsTheDemandNeedNotBeFaster) {
  run_until_change(kPolicedSample);
  EXPECT_EQ(run_until_change({.sent_rate = kLowRate, .is_demand_met = true}), 5s + 5min);
}

TEST_F(RelayFallbackTest, FailedTrialsBackOff) {
  for (const Duration interval : {2s, 10s, 40s, 160s}) {
    EXPECT_EQ(run_until_change(kPolicedSample), interval);
    EXPECT_EQ(run_until_change({.sent_rate = kLowRate * 1.5}), 5s);
  }
}

TEST_F(RelayFallbackTest, BlockedSocketStartsATrialOnlyAtALowRate) {
  EXPECT_EQ(run_until_change({.sent_rate = kLowRate, .pacing_rate = kLowRate, .is_send_blocked = true}), 1h);
  EXPECT_EQ(run_until_change({.sent_rate = kHighRate, .pacing_rate = kHighRate * 3, .is_send_blocked = true}), 1h);
  EXPECT_LT(run_until_change({.sent_rate = kLowRate, .pacing_rate = kHighRate, .is_send_blocked = true}), 4s);
}

TEST_F(RelayFallbackTest, PolicedGroupThatMeetsTheDemandStaysInUse) {
  EXPECT_EQ(run_until_change({.sent_rate = kLowRate, .is_group_policed = true, .is_demand_met = true}), 1h);
}

}  // namespace
}  // namespace treecast
