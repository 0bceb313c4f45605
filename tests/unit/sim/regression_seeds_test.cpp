#include <gtest/gtest.h>

#include "sim/fuzz/seed_runner.h"

namespace treecast::sim {
namespace {

// Two members each need bytes that the other reuses in an incomplete frame, and the sender is at its adoption limit.
TEST(RegressionSeeds, SenderEndsADeadlockOnReusedBytesAcrossStripes) { EXPECT_NO_THROW(run_seed(92875, {})); }

}  // namespace
}  // namespace treecast::sim
