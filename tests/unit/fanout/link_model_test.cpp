#include "fanout/link_model.h"

#include <gmock/gmock.h>

namespace treecast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TimePoint kStart{1s};

struct TestLink {
  explicit TestLink(const LinkParameters& parameters, uint64_t seed = 1) : model(parameters, seed) {}

  std::vector<LinkDelivery> transmit(const PacketRun& run, TimePoint now = kStart) {
    std::vector<LinkDelivery> deliveries;
    model.transmit(now, run, deliveries, counters);
    return deliveries;
  }

  LinkModel model;
  LinkCounters counters;
};

TEST(LinkModel, PerfectLinkDeliversAnyRunAtOnce) {
  TestLink link({});
  EXPECT_THAT(link.transmit({100'000, 1500, 100}), ElementsAre(LinkDelivery{0, 100'000, kStart}));
  EXPECT_EQ(link.counters.delivered_bytes, 99'999 * 1500 + 100);
  EXPECT_EQ(link.counters.get_dropped_bytes(), 0);
}

/// Loss, burst length, and whether the model is reseeded before each run.
using LinkLoss = testing::TestWithParam<std::tuple<double, double, bool>>;
INSTANTIATE_TEST_SUITE_P(All, LinkLoss,
                         testing::Combine(testing::Values(0.01, 0.3, 0.9), testing::Values(1.0, 20.0),
                                          testing::Bool()));

TEST_P(LinkLoss, MatchesConfiguredRateAndBurstLength) {
  const auto [loss, burst_length, is_reseeded] = GetParam();
  constexpr uint32_t kRunLength = 10;
  TestLink link({.loss = loss, .burst_length = burst_length});
  uint64_t next_index = 0;
  double burst_count = 0;
  for (uint64_t run_index = 0; run_index < 400'000; ++run_index) {
    if (is_reseeded) link.model.reseed(run_index);
    for (const LinkDelivery& delivery : link.transmit({kRunLength, 1500})) {
      const uint64_t first_index = run_index * kRunLength + delivery.first_index;
      burst_count += first_index != next_index;
      next_index = first_index + delivery.count;
    }
  }
  const double lost_count = link.counters.get_dropped_packets();
  const double expected_burst_length = std::max(burst_length, 1 / (1 - loss));
  EXPECT_NEAR(lost_count / link.counters.offered_packets, loss, 0.1 * loss * (1 - loss));
  EXPECT_NEAR(lost_count / burst_count, expected_burst_length, 0.1 * expected_burst_length);
}

TEST(LinkModel, PartitionStartsAndEndsAtOnce) {
  TestLink link({});
  link.model.set_parameters({.loss = 1});
  EXPECT_THAT(link.transmit({1000, 1500}), IsEmpty());
  link.model.set_parameters({.burst_length = 50});
  EXPECT_THAT(link.transmit({1000, 1500}), ElementsAre(LinkDelivery{0, 1000, kStart}));
}

TEST(LinkModel, SeedDeterminesTheResult) {
  const auto transmit = [](uint64_t seed) {
    return TestLink({.loss = 0.1, .jitter = 1ms}, seed).transmit({1000, 1500});
  };
  EXPECT_EQ(transmit(1), transmit(1));
  EXPECT_NE(transmit(1), transmit(2));
}

TEST(LinkModel, QueueDelaysPacketsAndDropsTheTail) {
  TestLink link({.delay = 10ms, .rate = Rate::from_mbit(8), .queue_size = 2000});
  EXPECT_THAT(link.transmit({5, 1000}),
              ElementsAre(LinkDelivery{0, 1, kStart + 11ms}, LinkDelivery{1, 1, kStart + 12ms},
                          LinkDelivery{2, 1, kStart + 13ms}));
  EXPECT_THAT(link.transmit({1, 1000}), IsEmpty());
  EXPECT_EQ(link.counters.overflow_packets, 3);
  EXPECT_THAT(link.transmit({1, 1000}, kStart + 2ms), ElementsAre(LinkDelivery{0, 1, kStart + 14ms}));
}

TEST(LinkModel, OverloadedLinkDeliversItsRate) {
  TestLink link({.rate = Rate::from_mbit(100), .queue_size = 100'000});
  for (TimePoint now = kStart; now < kStart + 10s; now += 1ms) link.transmit({44, 1500}, now);
  EXPECT_NEAR(Rate::from_bytes(link.counters.delivered_bytes, 10s).to_mbit(), 100, 0.2);
}

TEST(LinkModel, MtuDropsOnlyLargerPackets) {
  TestLink link({.mtu = 1400});
  EXPECT_THAT(link.transmit({3, 1401, 1400}), ElementsAre(LinkDelivery{2, 1, kStart}));
  EXPECT_THAT(link.transmit({3, 1401}), IsEmpty());
  EXPECT_EQ(link.counters.oversized_packets, 5);
}

TEST(LinkModel, JitterIsBoundedAndKeepsTheOrder) {
  TestLink link({.jitter = 5ms});
  TimePoint previous_arrival_time = kStart;
  for (TimePoint now = kStart; now < kStart + 1s; now += 1ms) {
    const TimePoint arrival_time = link.transmit({1, 1500}, now).at(0).arrival_time;
    ASSERT_TRUE(arrival_time >= previous_arrival_time && arrival_time > now && arrival_time <= now + 5ms);
    previous_arrival_time = arrival_time;
  }
}

TEST(LinkModel, FaultsMatchTheirProbabilitiesAndCounters) {
  TestLink link({.reorder = 0.01, .duplicate = 0.02, .corrupt = 0.03});
  uint64_t total_count = 0;
  uint64_t late_count = 0;
  uint64_t corrupted_count = 0;
  for (const LinkDelivery& delivery : link.transmit({100'000, 1500})) {
    total_count += delivery.count;
    if (delivery.arrival_time > kStart) late_count += delivery.count;
    if (delivery.is_corrupted) corrupted_count += delivery.count;
  }
  EXPECT_EQ(late_count, link.counters.reordered_packets);
  EXPECT_EQ(total_count, 100'000 + link.counters.duplicated_packets);
  EXPECT_EQ(corrupted_count, link.counters.corrupted_packets);
  EXPECT_NEAR(late_count, 1000, 150);
  EXPECT_NEAR(total_count, 102'000, 200);
  EXPECT_NEAR(corrupted_count, 3000, 250);
}

}  // namespace
}  // namespace treecast
