#include "protocol/budget/grant_queue.h"

#include <gtest/gtest.h>

#include <map>

namespace treecast {
namespace {

constexpr Rate kRate = Rate::from_mbit(8);
constexpr uint64_t kSize = 10'000;

/// Returns the bytes that each token gets in 10 s, if all `requests` are repeated as soon as they are granted.
std::map<uint64_t, uint64_t> count_granted_bytes(const std::vector<BudgetRequest>& requests) {
  GrantQueue queue;
  std::map<uint64_t, uint64_t> sizes;
  for (TimePoint now; now < TimePoint(10s); now += 1ms) {
    for (const BudgetRequest& request : requests) queue.add_request(request, std::nullopt, now);
    PollTimer timer(now);
    while (const auto grant = queue.take_grant(timer)) sizes[grant->request.token] += grant->request.size;
  }
  return sizes;
}

TEST(GrantQueueTest, DividesTheRateByTheSizesOfTheRequests) {
  auto sizes =
      count_granted_bytes({{.token = 1, .size = kSize, .rate = kRate}, {.token = 2, .size = 3 * kSize, .rate = kRate}});
  EXPECT_NEAR(sizes[1], 2'500'000, 3 * kSize);
  EXPECT_NEAR(sizes[2], 7'500'000, 6 * kSize);
}

TEST(GrantQueueTest, StreamLeavesAPushOneThirtySecond) {
  auto sizes = count_granted_bytes(
      {{.token = 1, .size = kSize, .rate = kRate}, {.token = 2, .size = kSize, .rate = kRate, .is_stream = true}});
  EXPECT_NEAR(sizes[1], 10'000'000.0 / 32, 2 * kSize);
  EXPECT_NEAR(sizes[1] + sizes[2], 10'000'000, 3 * kSize);
}

TEST(GrantQueueTest, DropsARequestThatIsNotRepeated) {
  GrantQueue queue;
  queue.add_request({.token = 1, .size = kSize, .rate = kRate}, std::nullopt, TimePoint());
  PollTimer timer(TimePoint(2s));
  EXPECT_FALSE(queue.take_grant(timer));
  EXPECT_FALSE(queue.is_in_use(timer.now));
}

}  // namespace
}  // namespace treecast
