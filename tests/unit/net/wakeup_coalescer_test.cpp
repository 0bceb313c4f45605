#include "net/wakeup_coalescer.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

/// Returns the sleep after 100 turns that are 1 ms apart.
Duration measure_delay(uint32_t receive_buffer_size, uint64_t packets_per_turn, bool is_passive) {
  WakeupCoalescer coalescer(receive_buffer_size);
  Duration delay{};
  for (int turn = 1; turn <= 100; ++turn) {
    const TimePoint now = TimePoint{} + turn * 1ms;
    delay = std::max(coalescer.compute_wake_time(turn * packets_per_turn, false, is_passive, now), now) - now;
  }
  return delay;
}

TEST(WakeupCoalescer, SleepsLongerWithoutUnicastData) {
  EXPECT_EQ(measure_delay(32'000'000, 40, false), 1500us);
  EXPECT_EQ(measure_delay(32'000'000, 40, true), 8ms);
}

TEST(WakeupCoalescer, DoesNotDelaySparseTraffic) { EXPECT_EQ(measure_delay(32'000'000, 1, true), 0s); }

TEST(WakeupCoalescer, WakesBeforeASmallBufferFills) { EXPECT_LT(measure_delay(200'000, 40, true), 1ms); }

}  // namespace
}  // namespace treecast
