#include "protocol/connection/congestion_controller.h"

#include <cmath>

#include "wire/announcement.h"

namespace treecast {
namespace {

/// The target delay is sqrt(scale / rate), so a slower connection pushes harder, and all converge on one rate. At
/// 125 Mbit/s, these scales in byte-seconds give 5 ms and 0.9 ms.
constexpr double kDelayScale = 400;
constexpr double kMinDelayScale = 12;
/// Of the base round trip. Adds to the target, so that noise on a long path is not taken for a queue.
constexpr double kRoundTripShare = 1.0 / 16;
/// Of the longest queue. Bounds the target once the queue has overflowed, as it may hold no more.
constexpr double kPeakDelayShare = 1.0 / 3;
/// A lower peak may be only jitter, which no reduction of the window removes.
constexpr Duration kMinPeakDelay = 15ms;
/// The window changes by at most kMaxGain in a round trip or in this time, so that bursts and pauses average out.
constexpr Duration kMinRoundDuration = 100ms;
constexpr double kMaxGain = 0.5;
constexpr double kMinGain = 1.0 / 256;
constexpr double kDecreaseFactor = 0.85;
constexpr double kPacingGain = 1.05;
/// Of all siblings together, and of each.
constexpr double kInitialWindow = 64 * kKiB;
constexpr double kMinInitialWindow = 16 * kKiB;

}  // namespace

CongestionController::CongestionController(uint32_t sibling_count)
    : cubic_(sibling_count), window_(std::max(kInitialWindow / sibling_count, kMinInitialWindow)) {}

void CongestionController::start(Duration handshake_round_trip, TimePoint now) {
  round_trip_ = std::max<Duration>(handshake_round_trip, 1us);
  queue_.start(round_trip_, now);
  update_target_delay();
}

void CongestionController::handle_sent(uint64_t in_flight_size, TimePoint now) {
  if (2 * in_flight_size >= get_window()) limited_time_ = now;
}

void CongestionController::handle_outcomes(const PacketOutcomes& outcomes, Duration round_trip, uint32_t segment_size,
                                           TimePoint now) {
  round_trip_ = round_trip;
  if (outcomes.delay) queue_.add_sample(*outcomes.delay, round_trip, now);
  update_target_delay();

  // Packets that were sent before a reduction say nothing about its effect.
  const double acknowledged_size = sum_sizes(outcomes.acknowledged, reduction_time_);
  const double limited_size = sum_sizes(outcomes.acknowledged, reduction_time_, limited_time_);
  losses_.add_packets(acknowledged_size / segment_size, sum_sizes(outcomes.lost, reduction_time_) / segment_size,
                      queue_.get_queue_delay() < target_delay_ / 4);
  has_overflowed_ |= !losses_.has_random_loss() && sum_sizes(outcomes.lost, kInfinitePast) > 0;
  cubic_.handle_losses(outcomes.lost, now);
  cubic_.grow(std::min(limited_size / window_, 1.0), round_trip, now);

  const double excess = to_seconds(queue_.get_queue_delay() - target_delay_) / to_seconds(round_trip);
  const auto count_rounds = [&](double size) {
    return std::min(size / window_ * std::min(to_seconds(round_trip) / to_seconds(kMinRoundDuration), 1.0), 1.0);
  };
  if (losses_.take_congestion(window_ / segment_size)) {
    plateau_ = phase_ == Phase::kSlowStart ? window_ / 2 : window_;
    window_ = plateau_ * kDecreaseFactor;
    phase_ = Phase::kSearching;
    reduction_time_ = now;
    has_overflowed_ = true;
  } else if (excess > 0) {
    plateau_ = window_ *= 1 - kMaxGain * std::min(excess, 1.0) * count_rounds(acknowledged_size);
    phase_ = Phase::kTrackingDelay;
  } else if (phase_ == Phase::kSlowStart) {
    window_ += limited_size;
  } else {
    window_ *= 1 + compute_growth_gain(excess) * count_rounds(limited_size);
  }
  window_ = std::max(window_, cubic_.get_size());
}

void CongestionController::update_target_delay() {
  const double inverse_rate = to_seconds(round_trip_) / window_;
  double seconds = std::sqrt(kDelayScale * inverse_rate) + kRoundTripShare * to_seconds(queue_.get_base_round_trip());
  if (has_overflowed_ && phase_ != Phase::kSlowStart)
    seconds = std::min(seconds, kPeakDelayShare * to_seconds(std::max(queue_.get_peak_delay(), kMinPeakDelay)));
  target_delay_ = from_seconds(seconds + std::sqrt(kMinDelayScale * inverse_rate));
}

double CongestionController::compute_growth_gain(double excess) const {
  const double distance = std::max(std::abs(1 - plateau_ / window_), phase_ == Phase::kSearching ? 0 : -excess);
  return std::clamp(kMaxGain * distance, kMinGain, kMaxGain);
}

uint64_t CongestionController::get_window() const { return std::max<uint64_t>(window_, kStandardPacketSize); }

// A burst queues behind itself, so it takes only half of the target delay.
uint64_t CongestionController::get_burst_size() const {
  const double share = std::min(to_seconds(target_delay_) / to_seconds(round_trip_), 1.0) / 2;
  return std::max<uint64_t>(share * window_, kStandardPacketSize);
}

Rate CongestionController::get_pacing_rate() const {
  const double gain = phase_ == Phase::kSlowStart ? 2 : kPacingGain;
  return {static_cast<uint64_t>(8 * gain * window_ / to_seconds(round_trip_)) + 1};
}

}  // namespace treecast
