#include "sim/core/cubic_flow.h"

#include <cmath>

namespace treecast::sim {
namespace {

constexpr uint32_t kSegmentWireSize = 1514;
constexpr double kCubicCoefficient = 0.4;
constexpr double kDecreaseFactor = 0.7;
constexpr double kRenoIncrease = 3 * (1 - kDecreaseFactor) / (1 + kDecreaseFactor);
/// A segmentation offload batch holds this much of the flow's rate.
constexpr Duration kBatchDuration = 1ms;
constexpr double kMinWindow = 2;
constexpr double kMaxBatchSegmentCount = 44;

}  // namespace

CubicFlow::CubicFlow(Link& link, Duration round_trip)
    : link_(link), base_round_trip_(round_trip), latest_round_trip_(round_trip), start_time_(link.shard->get_time()) {
  link.shard->schedule(start_time_, [this] { send_segments(); });
}

Rate CubicFlow::get_throughput() const {
  return Rate::from_bytes(counters_.delivered_bytes, std::max<Duration>(link_.shard->get_time() - start_time_, 1ms));
}

void CubicFlow::send_segments() {
  const TimePoint now = link_.shard->get_time();
  const double window_share = std::min(to_seconds(kBatchDuration) / to_seconds(latest_round_trip_), 0.25);
  const auto count = static_cast<uint32_t>(std::clamp(window_ * window_share, kMinWindow, kMaxBatchSegmentCount));
  std::vector<LinkDelivery> deliveries;
  for (; in_flight_count_ + count <= window_; in_flight_count_ += count) {
    const uint64_t previous_count = counters_.delivered_packets;
    link_.transmit({count, kSegmentWireSize}, deliveries, counters_);
    const auto delivered_count = static_cast<uint32_t>(counters_.delivered_packets - previous_count);
    const TimePoint arrival_time = deliveries.empty()
                                       ? now + link_.model.get_queue_delay(now) + link_.model.get_parameters().delay
                                       : deliveries.back().arrival_time;
    link_.shard->schedule(arrival_time + base_round_trip_,
                          [this, now, count, delivered_count] { handle_acknowledgment(now, count, delivered_count); });
  }
}

void CubicFlow::handle_acknowledgment(TimePoint send_time, uint32_t sent_count, uint32_t delivered_count) {
  in_flight_count_ -= sent_count;
  latest_round_trip_ = link_.shard->get_time() - send_time;
  if (!reduction_time_ || send_time > *reduction_time_) {
    delivered_count < sent_count ? reduce_window() : grow_window(delivered_count);
  }
  send_segments();
}

void CubicFlow::reduce_window() {
  max_window_ = window_ < max_window_ ? window_ * (1 + kDecreaseFactor) / 2 : window_;
  reno_window_ = window_ = std::max(window_ * kDecreaseFactor, kMinWindow);
  plateau_seconds_ = std::cbrt((max_window_ - window_) / kCubicCoefficient);
  reduction_time_ = link_.shard->get_time();
}

void CubicFlow::grow_window(uint32_t delivered_count) {
  if (!reduction_time_) {
    window_ += delivered_count;
    return;
  }
  const double seconds = to_seconds(link_.shard->get_time() + latest_round_trip_ - *reduction_time_);
  const double target = max_window_ + kCubicCoefficient * std::pow(seconds - plateau_seconds_, 3);
  const double window_share = delivered_count / window_;
  reno_window_ += (reno_window_ < max_window_ ? kRenoIncrease : 1) * window_share;
  window_ = std::max(reno_window_, window_ + std::clamp(target - window_, 0.0, window_ / 2) * window_share);
}

}  // namespace treecast::sim
