#include "protocol/rate/policer_detector.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

constexpr PathSignals kLossless{.sent_byte_count = 100'000};
constexpr PathSignals kLossy{.sent_byte_count = 100'000, .lost_byte_count = 10'000};
constexpr PathSignals kCongested{.queueing_delay = 10ms, .sent_byte_count = 100'000, .lost_byte_count = 10'000};
constexpr PathSignals kLongQueue{.queueing_delay = 200ms, .sent_byte_count = 100'000, .lost_byte_count = 10'000};

TEST(PolicerDetector, DetectsOnlyGroupLossWithoutASharedQueue) {
  PolicerDetector detector;
  TimePoint now;
  const auto detect_policer = [&](const PathSignals& group, const PathSignals& unicast) {
    for (int index = 0; index < 100; ++index) detector.update(group, unicast, now += 100ms);
    return detector.is_group_policed();
  };
  EXPECT_FALSE(detect_policer(kLossy, {}));
  EXPECT_FALSE(detect_policer(kLossy, kLossy));
  EXPECT_FALSE(detect_policer(kCongested, kLossless));
  EXPECT_TRUE(detect_policer(kLossy, kLossless));
  EXPECT_FALSE(detect_policer(kLossless, kLossless));
  EXPECT_FALSE(detect_policer(kLongQueue, {.queueing_delay = 100ms, .sent_byte_count = 100'000}));
  EXPECT_TRUE(detect_policer(kLongQueue, kLossless));
}

TEST(PolicerDetector, ForgetsOneBurstWithinASecond) {
  PolicerDetector detector;
  TimePoint now;
  detector.update({.sent_byte_count = 1'000'000, .lost_byte_count = 1'000'000}, kLossless, now);
  for (int index = 0; index < 10; ++index) detector.update(kLossless, kLossless, now += 100ms);
  EXPECT_FALSE(detector.is_group_policed());
}

}  // namespace
}  // namespace treecast
