#include <gtest/gtest.h>

#include "sim/connection/traffic.h"

namespace treecast::sim {
namespace {

TrafficResult run_case(const std::string& name) {
  const std::vector<TrafficCase> cases = list_traffic_cases();
  return run_traffic(cases.at(std::ranges::find(cases, name, &TrafficCase::name) - cases.begin()));
}

TEST(ConnectionControlTest, FillsLossyLongNarrowAndNoisyPaths) {
  for (const char* name : {"loss1/8x/1000mbit/20ms", "loss5/8x/100mbit/20ms", "loss5/1x/100mbit/80ms",
                           "loss1/mesh/100mbit/0.2ms", "long/8x/100mbit/2000ms", "narrow/8x/4mbit/100ms",
                           "reorder+loss1/8x/100mbit/4ms", "jitter+loss1/8x/100mbit/1ms", "policer/1x/100mbit/40ms"}) {
    EXPECT_GT(run_case(name).goodput_share, 0.97) << name;
  }
}

TEST(ConnectionControlTest, KeepsADeepQueueShort) {
  EXPECT_LT(run_case("deep/8x/100mbit/20ms").mean_queue_delay, 100ms);
}

TEST(ConnectionControlTest, SharesALinkWithTcp) {
  const TrafficResult result = run_case("tcp+queue40ms/8x/100mbit/20ms");
  EXPECT_GT(result.tcp_share, 0.35);
  EXPECT_GT(result.goodput_share, 0.35);
}

TEST(ConnectionControlTest, RepairsSmallRecordsWithinAFewRoundTrips) {
  EXPECT_LT(run_case("rpc1000+loss5/1x/1000mbit/20ms").p99_latency, 4 * 20ms);
}

TEST(ConnectionControlTest, NeedsOneFeedbackForEach64KiBOfAFastFlow) {
  EXPECT_LT(run_case("loss1/8x/1000mbit/80ms").feedbacks_per_megabyte, 1e6 / (64 * kKiB));
}

}  // namespace
}  // namespace treecast::sim
