#include <gtest/gtest.h>

#include "protocol/timing.h"

namespace treecast {
namespace {

TEST(PollTimer, DeadlinesWithinTheSlackShareOneWakeUp) {
  const TimePoint start_time{1s};
  PollTimer first_poll(start_time);
  EXPECT_FALSE(first_poll.is_due(start_time + 1ms, 2ms));
  EXPECT_FALSE(first_poll.is_due(start_time + 3ms, 2ms));
  ASSERT_EQ(first_poll.get_next_deadline(), start_time + 3ms);

  PollTimer second_poll(first_poll.get_next_deadline());
  EXPECT_TRUE(second_poll.is_due(start_time + 1ms, 2ms));
  EXPECT_TRUE(second_poll.is_due(start_time + 3ms, 2ms));
}

}  // namespace
}  // namespace treecast
