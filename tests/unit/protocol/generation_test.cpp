#include "protocol/generation.h"

#include <gtest/gtest.h>

#include "protocol/sender/sender_operation.h"

namespace treecast {
namespace {

/// A run that has been refused for `held_generation`, `run_time` after its start.
class RefusedRun final : public SenderOperation {
 public:
  RefusedRun(uint64_t generation, uint64_t held_generation, Duration run_time) : SenderOperation(0) {
    allow_retry(generation, held_generation, run_time);
  }

  void handle_message(const Message&, const Address&, TimePoint) override {}
  TimePoint poll(TimePoint) override { return kInfiniteFuture; }
  bool eject_member(MemberIndex) override { return false; }
};

TEST(Generation, LaterOfTwoRunsWinsWhicheverRetriesFirst) {
  constexpr uint64_t kEarlierStart = 1'000'000;
  constexpr uint64_t kLaterStart = 2'000'000;
  constexpr uint64_t kHeldGeneration = 5 * kGenerationPeriod + 900'000'000;
  const uint64_t earlier = RefusedRun(kEarlierStart, kHeldGeneration, 3s).get_retry_generation().value();
  const uint64_t later = RefusedRun(kLaterStart, kHeldGeneration, 2s).get_retry_generation().value();

  EXPECT_GT(earlier, kHeldGeneration);
  EXPECT_GT(RefusedRun(kLaterStart, earlier, 2s).get_retry_generation(), earlier);
  EXPECT_EQ(RefusedRun(kEarlierStart, later, 3s).get_retry_generation(), std::nullopt);
  EXPECT_GT(later, earlier);
}

}  // namespace
}  // namespace treecast
