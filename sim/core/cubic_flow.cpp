#include "sim/core/cubic_flow.h"

#include <cmath>

#include "sim/core/network.h"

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
/// TCP Small Queues: Linux keeps this many batches of a flow in its own host's queue.
constexpr uint32_t kMaxLocalBatchCount = 3;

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
  for (; in_flight_count_ + count <= window_ && local_batch_count_ < kMaxLocalBatchCount; in_flight_count_ += count) {
    const uint64_t previous_count = counters_.delivered_packets;
    link_.transmit({count, kSegmentWireSize}, deliveries, counters_);
    const auto delivered_count = static_cast<uint32_t>(counters_.delivered_packets - previous_count);
    const TimePoint arrival_time = deliveries.empty()
                                       ? now + link_.model.get_queue_delay(now) + link_.model.get_parameters().delay
                                       : deliveries.back().arrival_time;
    if (link_.from->level == Level::kHost) {
      ++local_batch_count_;
      link_.shard->schedule(now + link_.model.get_queue_delay(now), [this] {
        --local_batch_count_;
        send_segments();
      });
    }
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
  if (window_ > 2 * (in_flight_count_ + delivered_count)) return;  // The window does not limit the flow.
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
