#include "protocol/rate/rate_controller.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

struct DeliveryRateControllerTest : testing::Test {
  /// Sends at the estimate through a bottleneck with a 30 ms queue. Returns the mean goodput in Mbit/s.
  double run_for(Duration duration, double capacity_mbit, double random_loss = 0) {
    constexpr Duration kInterval = 40ms;
    const Rate capacity = Rate::from_mbit(capacity_mbit);
    uint64_t byte_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += kInterval) {
      const Duration busy_time = queueing_delay + from_seconds(to_seconds(kInterval) * (rate / capacity));
      queueing_delay = std::clamp<Duration>(busy_time - kInterval, 0s, 30ms);
      const uint64_t sample_byte_count = capacity.get_byte_count(std::min(busy_time, kInterval));
      const double loss =
          random_loss + std::max(to_seconds(busy_time - kInterval - queueing_delay) / to_seconds(busy_time), 0.0);
      const auto lost_byte_count = static_cast<uint64_t>(static_cast<double>(sample_byte_count) * loss);
      const PathSignals signals{queueing_delay, loss, sample_byte_count, lost_byte_count};
      rate = controller->update({kInterval, Rate::from_bytes(sample_byte_count, kInterval), signals}).rate;
      byte_count += sample_byte_count;
    }
    return Rate::from_bytes(byte_count, duration).to_mbit();
  }

  std::unique_ptr<RateController> controller = create_delivery_rate_controller(TransferKind::kDataset);
  Rate rate = kInitialRate;
  Duration queueing_delay{};
};

TEST_F(DeliveryRateControllerTest, FindsTheCapacityAndFollowsALastingDecrease) {
  run_for(2s, 1000);
  EXPECT_GT(run_for(4s, 1000), 980);
  run_for(20s, 300);
  EXPECT_NEAR(rate.to_mbit(), 300, 30);
}

TEST_F(DeliveryRateControllerTest, RecoversFromSuccessiveShortDecreases) {
  run_for(4s, 1000);
  for (const double capacity_mbit : {600, 300, 100}) run_for(400ms, capacity_mbit);
  run_for(600ms, 1000);
  EXPECT_GT(run_for(400ms, 1000), 950);
}

TEST_F(DeliveryRateControllerTest, LossWithoutAQueueDoesNotCollapseTheRate) {
  for (const double random_loss : {0.05, 0.2}) {
    run_for(6s, 100, random_loss);
    EXPECT_GT(run_for(4s, 100, random_loss), 95) << random_loss;
  }
}

TEST_F(DeliveryRateControllerTest, AnOverflowDoesNotCountAsRandomLoss) {
  run_for(2s, 100);
  const PathSignals overflow{.loss = 0.6, .sent_byte_count = 1'000'000, .lost_byte_count = 650'000};
  EXPECT_LT(controller->update({40ms, rate, overflow}).random_loss, 0.001);
}

}  // namespace
}  // namespace treecast
