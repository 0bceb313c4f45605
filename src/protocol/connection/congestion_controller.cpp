#include "protocol/connection/congestion_controller.h"

namespace treecast {

void CongestionController::handle_sent(bool is_window_limited, TimePoint now) {
  if (is_window_limited) limited_time_ = now;
}

void CongestionController::handle_outcomes(const PacketOutcomes& outcomes, TimePoint now) {
  latest_round_trip_ = outcomes.network_round_trip.value_or(latest_round_trip_);
  min_round_trip_ = std::min(min_round_trip_, latest_round_trip_);
  uint64_t lost_size = 0;
  for (const SentPackets& packets : outcomes.lost) {
    if (packets.send_time > reduction_time_) lost_size += packets.stream_range.size();
  }
  const bool has_queue = latest_round_trip_ > min_round_trip_ * 5 / 4 + 2ms;
  if (lost_size > (has_queue ? 0 : get_window() / 4)) {
    window_ = std::max(window_ * 0.7, 6000.0);
    reduction_time_ = now;
    is_in_slow_start_ = false;
  }
  for (const SentPackets& packets : outcomes.acknowledged) {
    if (packets.send_time <= reduction_time_ || packets.send_time > limited_time_) continue;
    const double gain = is_in_slow_start_ && !has_queue ? 1 : std::max(has_queue ? 0 : 0.05, 1500 / window_);
    window_ += gain * static_cast<double>(packets.stream_range.size());
  }
}

Rate CongestionController::get_pacing_rate(Duration round_trip) const {
  return Rate::from_bytes(get_window(), round_trip) * (is_in_slow_start_ ? 2 : 1.25);
}

}  // namespace treecast
