#include "protocol/rate/rate_estimator.h"

#include <gtest/gtest.h>

#include <random>

namespace treecast {
namespace {

/// One paced path through a drop-tail link, measured by a PathMonitor. The source follows the estimate at once.
class RateEstimatorTest : public testing::Test {
 protected:
  static constexpr uint32_t kPacketSize = 1500;

  struct Outcome {
    double utilization = 0;  ///< Of the link, before random loss.
    double overflow = 0;     ///< The fraction of packets that the queue dropped.
    Duration max_delay{};
  };

  RateEstimatorTest() { monitor_.record_message(to_timestamp(now_), now_); }

  Outcome run_for(Duration duration) {
    Outcome outcome;
    double sent_count = 0;
    double passed_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; ++sent_count) {
      now_ += estimator.get_estimate().rate.get_transmission_time(kPacketSize);
      const DataHeader header{.timestamp = to_timestamp(now_), .path_count = to_path_count(sent_size_)};
      sent_size_ += kPacketSize;
      if (link_time_ - now_ > queue_limit) continue;
      link_time_ = std::max(link_time_, now_) + capacity.get_transmission_time(kPacketSize);
      outcome.max_delay = std::max(outcome.max_delay, link_time_ - now_);
      ++passed_count;
      if (std::bernoulli_distribution(random_loss)(random_)) continue;
      const Duration clock_error = from_seconds(to_seconds(now_.time_since_epoch()) * clock_drift);
      if (max_jitter > 0s && sent_size_ / kPacketSize % packets_per_batch == 0)
        hold_end_time_ =
            std::max(hold_end_time_, link_time_ + max_jitter * std::uniform_int_distribution(0, 100)(random_) / 100);
      monitor_.record_data(header, kPacketSize, std::max(link_time_, hold_end_time_) + foreign_delay + clock_error);
      if (const std::optional<PathSample> sample = monitor_.take_sample()) estimator.add_sample(*sample, kPacketSize);
    }
    outcome.utilization = passed_count * kPacketSize / static_cast<double>(capacity.get_byte_count(duration));
    outcome.overflow = 1 - passed_count / sent_count;
    return outcome;
  }

  RateEstimator estimator{TrafficClass::kPush, 1};
  Rate capacity = Rate::from_mbit(100);
  Duration queue_limit = 200ms;
  Duration foreign_delay{};
  Duration max_jitter{};
  uint64_t packets_per_batch = 1;  ///< That share a draw of the jitter.
  double random_loss = 0;
  double clock_drift = 0;

 private:
  TimePoint now_;
  TimePoint link_time_;
  TimePoint hold_end_time_;
  uint64_t sent_size_ = 0;
  PathMonitor monitor_;
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): reproducible.
};

TEST_F(RateEstimatorTest, FillsALinkWithoutFillingItsQueue) {
  run_for(2s);
  const Outcome outcome = run_for(10s);
  EXPECT_GT(outcome.utilization, 0.97);
  EXPECT_LT(outcome.max_delay, 20ms);
}

TEST_F(RateEstimatorTest, FollowsTheCapacityDownAndUp) {
  run_for(3s);
  for (const double mbit : {10, 400}) {
    capacity = Rate::from_mbit(mbit);
    run_for(3s);
    const Outcome outcome = run_for(3s);
    EXPECT_GT(outcome.utilization, 0.95) << mbit;
    EXPECT_EQ(outcome.overflow, 0) << mbit;
  }
}

TEST_F(RateEstimatorTest, RandomLossDoesNotLowerTheRate) {
  for (const double loss : {0.05, 0.2}) {
    random_loss = loss;
    run_for(8s);
    EXPECT_GT(run_for(10s).utilization, 0.9) << loss;
  }
}

TEST_F(RateEstimatorTest, LossAloneHoldsTheRateAtAPolicer) {
  queue_limit = 500us;
  run_for(3s);
  const Outcome outcome = run_for(30s);
  EXPECT_GT(outcome.utilization, 0.93);
  EXPECT_LT(outcome.overflow, 0.08);
}

TEST_F(RateEstimatorTest, KeepsAShareBehindAQueueThatItCannotDrain) {
  run_for(3s);
  foreign_delay = 30ms;
  const Outcome outcome = run_for(3s);
  EXPECT_GT(outcome.utilization, 0.3);
  EXPECT_LT(outcome.utilization, 0.75);
}

TEST_F(RateEstimatorTest, ClockDriftIsNoQueue) {
  clock_drift = 200e-6;
  run_for(60s);
  EXPECT_GT(run_for(10s).utilization, 0.97);
}

TEST_F(RateEstimatorTest, ClockSlewThatStartsLaterIsNoQueue) {
  run_for(5s);
  clock_drift = 1000e-6;
  run_for(20s);
  EXPECT_GT(run_for(20s).utilization, 0.9);
}

TEST_F(RateEstimatorTest, InOrderJitterIsNoQueue) {
  max_jitter = 20ms;
  packets_per_batch = 16;
  run_for(3s);
  EXPECT_GT(run_for(20s).utilization, 0.9);
}

TEST(PathMonitorTest, OvertakenPacketOfAnAdjacentBatchStartsNoBatch) {
  constexpr uint64_t kBatchSize = 10 * kKiB;
  PathMonitor monitor;
  monitor.record_message(0, TimePoint{});
  std::optional<PathSample> sample;
  for (uint64_t pair_index = 0; !sample; ++pair_index) {
    const TimePoint now(pair_index * 2ms);
    // The two batches leave together. The second half of the first arrives last, with the highest timestamp.
    for (const auto& [batch_index, packet_index] : {std::pair{0U, 0U}, {1U, 0U}, {1U, 5U}, {0U, 9U}}) {
      monitor.record_data({.timestamp = to_timestamp(now) + batch_index + packet_index,
                           .path_count = to_path_count((2 * pair_index + batch_index) * kBatchSize)},
                          kBatchSize / 2, now);
    }
    sample = monitor.take_sample();
  }
  EXPECT_NEAR(Rate::from_bytes(sample->sent_size, sample->send_interval) / Rate::from_bytes(kBatchSize, 1ms), 1, 0.1);
}

/// Returns the queueing delay after 20 s in which the one-way delay rises by 500 ppm.
Duration measure_rising_delay(bool is_clock_slew) {
  PathMonitor monitor;
  Duration queueing_delay{};
  for (uint64_t index = 0; index < 10'000; ++index) {
    const TimePoint send_time(index * 2ms);
    const Duration rise = index * 1us;
    if (index % 50 == 0) {
      monitor.record_message(to_timestamp(send_time), send_time + rise);
      // The request took 1 ms. Its timestamp is by the receiver's clock.
      monitor.record_reply(to_timestamp(send_time), to_timestamp(send_time - 1ms + (is_clock_slew ? rise : 0s)),
                           send_time + rise);
    }
    monitor.record_data({.timestamp = to_timestamp(send_time), .path_count = to_path_count(index * 10 * kKiB)},
                        10 * kKiB, send_time + rise);
    if (const std::optional<PathSample> sample = monitor.take_sample()) queueing_delay = sample->queueing_delay;
  }
  return queueing_delay;
}

TEST(PathMonitorTest, RoundTripTimeSeparatesAGrowingQueueFromClockSlew) {
  EXPECT_GT(measure_rising_delay(false), 9ms);
  EXPECT_LT(measure_rising_delay(true), 200us);
}

TEST(PathOverloadTest, SourceThatIgnoresTheEstimateIsDetectedWithoutAnyDelay) {
  RateEstimator estimator(TrafficClass::kPush, 1);
  const auto add_second = [&](uint64_t received_size) {
    for (int index = 0; index < 20; ++index) estimator.add_sample({50ms, 50ms, 1'000'000, received_size}, 1500);
  };
  add_second(950'000);
  EXPECT_FALSE(estimator.is_overloaded());
  for (int second = 0; second < 10; ++second) {
    add_second(750'000);
    EXPECT_TRUE(estimator.is_overloaded()) << second;
  }
}

TEST_F(RateEstimatorTest, OutageLeavesTheEstimate) {
  run_for(3s);
  random_loss = 1;
  run_for(1s);
  random_loss = 0;
  EXPECT_GT(run_for(300ms).utilization, 0.9);
}

}  // namespace
}  // namespace treecast
