#include "runtime/receiver/periodic_audit.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

constexpr Duration kDay = 24h;
constexpr WallTime kNow(20'000 * kDay);

TEST(PeriodicAuditTest, TimesAreSpreadOverTheFleet) {
  std::array<size_t, 7> counts_by_day{};
  for (size_t index = 0; index < 7000; ++index)
    ++counts_by_day.at((compute_next_audit_time("an" + std::to_string(index), 7 * kDay, kNow) - kNow) / kDay);
  for (const size_t count : counts_by_day) EXPECT_NEAR(count, 1000, 150);
}

TEST(PeriodicAuditTest, TimesDoNotDependOnTheStart) {
  const WallTime time = compute_next_audit_time("an1", 7 * kDay, kNow);
  EXPECT_EQ(compute_next_audit_time("an1", 7 * kDay, time - 1s), time);
  EXPECT_EQ(compute_next_audit_time("an1", 7 * kDay, time), time + 7 * kDay);
}

}  // namespace
}  // namespace treecast
