#include "protocol/receiver/progress_monitor.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

/// A member whose parents hold all that the sender has sent.
struct ProgressMonitorTest : testing::Test {
  static constexpr Rate kSenderRate = Rate::from_mbit(100);
  static constexpr Duration kInterval = 50ms;

  void receive_for(Duration duration, double share_of_sender_rate) {
    for (; duration > 0s; duration -= kInterval) {
      missing_size += kSenderRate.get_byte_count(kInterval);
      const uint64_t arrived_size =
          std::min(missing_size, (kSenderRate * share_of_sender_rate).get_byte_count(kInterval));
      missing_size -= arrived_size;
      monitor.add_sample({.interval = kInterval,
                          .sender_rate = kSenderRate,
                          .group_delay = kSenderRate.get_transmission_time(std::min(missing_size, socket_size)),
                          .window_size = kSenderRate.get_byte_count(2500ms),
                          .arrived_size = arrived_size,
                          .distance = missing_size,
                          .missing_size = missing_size,
                          .queued_size = std::min(missing_size, socket_size),
                          .obtainable_size = are_parents_ahead ? missing_size : 0});
    }
  }

  ProgressMonitor monitor{500'000, true};
  uint64_t missing_size = 0;
  uint64_t socket_size = 0;  ///< Above 0, the member's CPU limits what arrives.
  bool are_parents_ahead = true;
};

TEST_F(ProgressMonitorTest, MemberInStepSetsNoLimit) {
  receive_for(5s, 1);
  EXPECT_EQ(monitor.get_backlog_limit().rate, kUnlimitedRate);
  EXPECT_FALSE(monitor.is_slow() || monitor.is_lagging() || monitor.needs_backfill());
}

TEST_F(ProgressMonitorTest, SlowLinkMakesAMemberSlowAndLaggingButNeverLate) {
  receive_for(2s, 1);
  for (int step = 0; step < 40; ++step) {
    receive_for(kInterval, 0.3);
    ASSERT_FALSE(monitor.needs_backfill());
  }
  EXPECT_TRUE(monitor.is_slow());
  EXPECT_TRUE(monitor.is_lagging());
  EXPECT_NEAR(monitor.get_backlog_limit().rate / kSenderRate, 0.27, 0.02);
  receive_for(3s, 2);
  EXPECT_FALSE(monitor.is_slow() || monitor.is_lagging());
}

TEST_F(ProgressMonitorTest, UpstreamLimitMakesNoMemberSlow) {
  are_parents_ahead = false;
  receive_for(5s, 0.3);
  EXPECT_TRUE(monitor.is_lagging());
  EXPECT_FALSE(monitor.is_slow());
}

TEST_F(ProgressMonitorTest, OutageMakesAMemberLateButNotLagging) {
  receive_for(2s, 1);
  receive_for(3s, 0);
  receive_for(kInterval, 1);
  EXPECT_TRUE(monitor.needs_backfill());
  EXPECT_FALSE(monitor.is_lagging());
}

TEST_F(ProgressMonitorTest, OverloadedMemberLeavesTheGroupInsteadOfBackfilling) {
  socket_size = kSenderRate.get_byte_count(2s);
  receive_for(2s, 1);
  receive_for(4s, 0.5);
  EXPECT_TRUE(monitor.is_slow() && monitor.is_lagging());
  EXPECT_FALSE(monitor.needs_backfill());
  EXPECT_LT(monitor.get_spare_rate(), kSenderRate * 0.05);
}

}  // namespace
}  // namespace treecast
