#include "protocol/receiver/replica_recovery.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

ReplicaStatus build_open_status(Offset consumed_end, Offset durable_end) {
  return {.is_open = true,
          .consumed_end = consumed_end,
          .durable_end = durable_end,
          .durable_content_size = durable_end * 9 / 10};
}

ReplicaStatus add_failure(ReplicaStatus status) {
  status.failure = ReplicaFailure{};
  return status;
}

class ReplicaReopeningTest : public testing::Test {
 protected:
  void SetUp() override { recovery_.record_reopening(add_failure(build_open_status(1200, 1000))); }

  ReplicaRecovery recovery_;
};

TEST_F(ReplicaReopeningTest, RetryDelayDoublesUntilTheDurableEndPassesItsMaximum) {
  for (const Duration expected : {1s, 2s, 4s, 8s, 16s, 30s}) {
    EXPECT_EQ(recovery_.record_failure({.durable_end = 1000}), expected);
  }
  EXPECT_EQ(recovery_.record_failure({}), 30s);
  EXPECT_EQ(recovery_.record_failure({.durable_end = 1000}), 30s);
  EXPECT_EQ(recovery_.record_failure({.durable_end = 1001}), 1s);
}

TEST_F(ReplicaReopeningTest, OffsetSurvivesFailedOpensAndReverification) {
  EXPECT_EQ(recovery_.get_durable_content_size(add_failure({})), 900U);
  recovery_.record_reopening(add_failure({}));
  for (const ReplicaStatus& status : {ReplicaStatus{}, build_open_status(1200, 0), build_open_status(1000, 500)}) {
    recovery_.update(status);
    EXPECT_EQ(recovery_.get_durable_content_size(status), 900U);
  }
  EXPECT_EQ(recovery_.get_durable_content_size(build_open_status(1200, 1100)), 990U);
}

TEST_F(ReplicaReopeningTest, DamagedBytesCountOnlyAfterTheirNextSync) {
  EXPECT_EQ(recovery_.get_durable_content_size(build_open_status(999, 100)), 90U);
  recovery_.update(build_open_status(999, 100));
  EXPECT_EQ(recovery_.get_durable_content_size(build_open_status(1200, 100)), 90U);
}

TEST_F(ReplicaReopeningTest, FailedReverificationReportsOnlyVerifiedBytes) {
  EXPECT_EQ(recovery_.get_durable_content_size(add_failure(build_open_status(1200, 100))), 90U);
}

TEST_F(ReplicaReopeningTest, LaterDamageDoesNotRestoreThePreviousOffset) {
  recovery_.update(build_open_status(1200, 1000));
  EXPECT_EQ(recovery_.get_durable_content_size(build_open_status(1200, 0)), 0U);
}

}  // namespace
}  // namespace treecast
