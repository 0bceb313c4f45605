#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "generators.h"
#include "protocol/sender/rate_governor.h"

namespace treecast {
namespace {

RC_GTEST_PROP(FollowedBucketTest, IgnoresASlowMinorityAndFollowsASlowMajority, ()) {
  const uint32_t minority_count = generate_integer(1, 100);
  const uint32_t majority_count = minority_count * generate_integer(4, 50);
  const Rate slow_rate = Rate::from_mbit(generate_integer(1, 300));
  const Rate fast_rate = Rate::from_mbit(1000);
  const auto select_rate = [&](uint32_t slow_count, uint32_t fast_count) {
    return select_followed_bucket({{slow_rate, slow_count}, {fast_rate, fast_count}}).rate;
  };
  RC_ASSERT(select_rate(minority_count, majority_count) == fast_rate);
  RC_ASSERT(select_rate(majority_count, minority_count) == slow_rate);
}

}  // namespace
}  // namespace treecast
