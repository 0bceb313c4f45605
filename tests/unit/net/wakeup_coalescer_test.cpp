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

/// Returns the sleep after 100 turns that are 1 ms apart.
Duration measure_record_delay(uint64_t bytes_per_turn, bool has_send_backlog = false) {
  RecordCoalescer coalescer;
  Duration delay{};
  for (int turn = 1; turn <= 100; ++turn) {
    const TimePoint now = TimePoint{} + turn * 1ms;
    delay = std::max(coalescer.compute_wake_time(turn * bytes_per_turn, has_send_backlog, now), now) - now;
  }
  return delay;
}

TEST(RecordCoalescer, DelaysOnlyDenseTraffic) {
  EXPECT_EQ(measure_record_delay(10'000), 0s);
  EXPECT_EQ(measure_record_delay(100'000), 4ms);
}

TEST(RecordCoalescer, ShortensTheDelayAtHighRates) { EXPECT_LT(measure_record_delay(kMiB), 1ms); }

TEST(RecordCoalescer, DoesNotDelayABackloggedConnection) { EXPECT_EQ(measure_record_delay(100'000, true), 0s); }

}  // namespace
}  // namespace treecast
