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
Duration measure_record_delay(uint64_t bytes_per_turn, const RecordCoalescer::Limits& limits) {
  RecordCoalescer coalescer;
  for (int turn = 1; turn <= 100; ++turn) coalescer.record_turn(turn * bytes_per_turn, TimePoint{} + turn * 1ms);
  return coalescer.compute_delay(limits);
}

TEST(RecordCoalescer, DelaysOnlyDenseTraffic) {
  EXPECT_EQ(measure_record_delay(10'000, RecordCoalescer::kLowLatencyLimits), 0s);
  EXPECT_EQ(measure_record_delay(100'000, RecordCoalescer::kLowLatencyLimits), 4ms);
  EXPECT_EQ(measure_record_delay(1'000, RecordCoalescer::kBulkLimits), 0s);
  EXPECT_EQ(measure_record_delay(100'000, RecordCoalescer::kBulkLimits), 16ms);
}

TEST(RecordCoalescer, ShortensTheDelayAtHighRates) {
  EXPECT_LT(measure_record_delay(kMiB, RecordCoalescer::kLowLatencyLimits), 1ms);
  EXPECT_LT(measure_record_delay(kMiB, RecordCoalescer::kBulkLimits), 4ms);
}

}  // namespace
}  // namespace treecast
