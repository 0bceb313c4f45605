#include "net/queue_retry_policy.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

constexpr bool kGroup = true;
constexpr bool kUnicast = false;

TEST(QueueRetryPolicy, OnlyAGroupSuccessRenewsTheTimeout) {
  QueueRetryPolicy policy;
  EXPECT_TRUE(policy.handle_rejection(kGroup, TimePoint{0ms}));
  EXPECT_FALSE(policy.handle_rejection(kGroup, TimePoint{50ms}));
  policy.handle_success(kUnicast);
  EXPECT_FALSE(policy.handle_rejection(kGroup, TimePoint{51ms}));
  policy.handle_success(kGroup);
  EXPECT_TRUE(policy.handle_rejection(kGroup, TimePoint{52ms}));
}

TEST(QueueRetryPolicy, DetectsUnicastRejectionsOnlyAfterAGroupRejection) {
  QueueRetryPolicy policy;
  EXPECT_FALSE(policy.should_detect_rejection(kUnicast, TimePoint{0ms}));
  policy.handle_rejection(kGroup, TimePoint{0ms});
  EXPECT_TRUE(policy.should_detect_rejection(kUnicast, TimePoint{999ms}));
  EXPECT_FALSE(policy.should_detect_rejection(kUnicast, TimePoint{1s}));
}

}  // namespace
}  // namespace treecast
