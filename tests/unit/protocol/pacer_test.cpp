#include "protocol/rate/pacer.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

TEST(Pacer, SendsWholePacketsOfStandardSizeAtAnyRate) {
  EXPECT_EQ(Pacer::compute_batch_size(kLowestRate, 1400, false), 1400U);
  EXPECT_EQ(Pacer::compute_batch_size(Rate::from_mbit(100), 1400, false), 17U * 1400);
}

TEST(Pacer, ShortensJumboPacketsOnlyOnASlowPath) {
  EXPECT_EQ(Pacer::compute_batch_size(kLowestRate, 59'000, false), kSmallBatchSize);
  EXPECT_EQ(Pacer::compute_batch_size(Rate::from_mbit(4), 59'000, false), 10'000U);
  EXPECT_EQ(Pacer::compute_batch_size(Rate::from_mbit(25), 59'000, false), 59'000U);
}

}  // namespace
}  // namespace treecast
