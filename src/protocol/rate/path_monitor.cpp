#include "protocol/rate/path_monitor.h"

#include <cmath>
#include <utility>

namespace treecast {
namespace {

constexpr Duration kBaseDelayPeriod = 15s;
constexpr Duration kMaxDelayChange = 3s;
constexpr Duration kMaxReorderingExtent = 80ms;
constexpr uint64_t kMinLossSamplePacketCount = 24;

}  // namespace

Duration PathMonitor::compute_delay(Timestamp timestamp, TimePoint now) const {
  return subtract_timestamps(to_timestamp(now) - timestamp, clock_difference_);
}

void PathMonitor::record_delay(Timestamp timestamp, Duration delay) {
  if (is_after(latest_timestamp_, timestamp)) {
    reordering_extent_ = std::clamp(delay - latest_delay_, reordering_extent_, kMaxReorderingExtent);
  } else {
    latest_timestamp_ = timestamp;
    latest_delay_ = delay;
  }
  if (subtract_timestamps(timestamp, burst_timestamp_) >= 1ms) {
    burst_timestamp_ = timestamp;
    std::shift_right(burst_delays_.begin(), burst_delays_.end(), 1);
    burst_delays_[0] = delay;
  }
  interval_min_delay_ = std::min(interval_min_delay_, delay);
  base_delays_[0] = std::min(base_delays_[0], delay);
}

void PathMonitor::record_data(Timestamp timestamp, uint64_t payload_size, TimePoint now) {
  const Duration delay = compute_delay(timestamp, now);
  if (!source_byte_count_ || std::chrono::abs(delay - latest_delay_) > kMaxDelayChange) return;
  record_delay(timestamp, delay);
  received_byte_count_ += payload_size;
}

void PathMonitor::record_count(Timestamp timestamp, uint64_t sent_byte_count, TimePoint now) {
  if (!source_byte_count_) {
    source_byte_count_ = sent_byte_count;
    clock_difference_ = to_timestamp(now) - timestamp;
    latest_timestamp_ = burst_timestamp_ = timestamp;
  }
  record_delay(timestamp, compute_delay(timestamp, now));
  if (sent_byte_count <= *source_byte_count_) return;
  const uint64_t sent_count = sent_byte_count - *source_byte_count_;
  // Packets that overtook this count, or that the previous count overtook, are matched in a later call.
  const uint64_t matched_count = std::min(sent_count, received_byte_count_);
  source_byte_count_ = sent_byte_count;
  received_byte_count_ -= matched_count;
  unsampled_sent_count_ += sent_count;
  unsampled_lost_count_ += sent_count - matched_count;
}

void PathMonitor::take_signals(PathSignals& signals, uint32_t packet_size, TimePoint now) {
  take_loss(signals, packet_size, now);
  if (interval_min_delay_ != kNoDelay) {
    const Duration min_delay =
        std::min(interval_min_delay_, *std::min_element(burst_delays_.begin(), burst_delays_.end()));
    const Duration queueing_delay = min_delay - std::min(base_delays_[0], base_delays_[1]);
    signals.queueing_delay = std::max(signals.queueing_delay, queueing_delay);
    congestion_level_ += (std::max(to_seconds(queueing_delay), 0.0) + std::max(loss_, 0.0) / 4 - congestion_level_) / 8;
    interval_min_delay_ = kNoDelay;
    reordering_extent_ -= reordering_extent_ / 64;
  }
  if (now >= base_period_end_) {
    base_delays_ = {kNoDelay, base_delays_[0]};
    base_period_end_ = now + kBaseDelayPeriod;
    if (base_delays_[1] != kNoDelay) shift_delays(base_delays_[1]);
  }
}

// Keeps the delays near zero, where months of clock drift cannot make them wrap.
void PathMonitor::shift_delays(Duration shift) {
  clock_difference_ += static_cast<Timestamp>(shift / 1us);
  base_delays_[1] -= shift;
  latest_delay_ -= shift;
  for (Duration& delay : burst_delays_) delay -= shift;
}

void PathMonitor::take_loss(PathSignals& signals, uint32_t packet_size, TimePoint now) {
  if (unsampled_sent_count_ >= kMinLossSamplePacketCount * packet_size) {
    const auto sent_count = std::exchange(unsampled_sent_count_, 0);
    const auto lost_count = std::exchange(unsampled_lost_count_, 0);
    // A path that delivers nothing is broken, not congested. Failover or relay replaces it.
    if (lost_count < sent_count) {
      const double fraction = static_cast<double>(lost_count) / static_cast<double>(sent_count);
      const double packet_count = static_cast<double>(sent_count) / packet_size;
      loss_ = fraction - 3 * std::sqrt(fraction * (1 - fraction) / packet_count);
      loss_expiry_ = now + kHeartbeatInterval * 3 / 2;
      signals.sent_byte_count += sent_count;
      signals.lost_byte_count += lost_count;
    }
  }
  if (now >= loss_expiry_) loss_ = 0;
  signals.loss = std::max(signals.loss, loss_);
}

}  // namespace treecast
