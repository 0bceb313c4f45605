#include "protocol/rate/path_monitor.h"

#include <utility>

namespace treecast {
namespace {

/// Long enough for the path's own queue to empty once.
constexpr Duration kDriftPeriod = 1s;
/// Few requests are as fast as the fastest, so the base delay would trail a drift by about this much.
constexpr Duration kRequestJitter = 300us;
constexpr Duration kMaxReorderingExtent = 80ms;
/// A sample is longer where the delay varies, because that distorts its arrival interval.
constexpr Duration kMinSampleInterval = 30ms;
constexpr uint32_t kMinSampleBatchCount = 6;
constexpr Duration kMinOutageTime = 200ms;
constexpr int kAveragedBatchCount = 16;

}  // namespace

void PathMonitor::record_message(Timestamp timestamp, TimePoint now) {
  if (!clock_difference_) {
    clock_difference_ = to_timestamp(now) - timestamp;
    latest_timestamp_ = timestamp;
    drift_time_ = period_start_time_ = now;
  }
  record_delay(timestamp, is_after(latest_timestamp_, timestamp), now);
}

void PathMonitor::record_data(const DataHeader& header, uint64_t payload_size, TimePoint now) {
  if (!clock_difference_ || std::chrono::abs(compute_delay(header.timestamp, now) - latest_delay_) > kMaxDelayChange) {
    return;
  }
  // The timestamps of a group's back-to-back batches overlap, so only path_count orders those.
  const auto count_change = static_cast<int16_t>(header.path_count - batch_.path_count);
  const bool is_adjacent =
      count_change != 0 && std::chrono::abs(subtract_timestamps(header.timestamp, batch_.timestamp)) < 1ms;
  const bool is_overtaken = is_adjacent ? count_change < 0 : is_after(latest_timestamp_, header.timestamp);
  record_delay(header.timestamp, is_overtaken, now);
  if (!is_overtaken && count_change != 0) record_batch({header.timestamp, header.path_count, now});
  sample_.received_size += payload_size;
  batch_.received_size += payload_size;
}

void PathMonitor::record_reply(Timestamp timestamp, Timestamp echoed_timestamp, TimePoint now) {
  if (!clock_difference_) return;
  reply_time_ = now;
  // The forward delay is this path's own, because group packets may take another route than the reply.
  const Duration delay = std::min(latest_delay_, sample_.queueing_delay);
  const Duration unqueued_time = subtract_timestamps(timestamp + *clock_difference_, echoed_timestamp);
  base_round_trip_time_ = std::min(base_round_trip_time_, unqueued_time + delay);
  shift_base_delay(std::max<Duration>(std::min(base_round_trip_time_ + kRequestJitter - unqueued_time, delay), 0s));
}

std::optional<PathSample> PathMonitor::take_sample() { return std::exchange(complete_sample_, std::nullopt); }

Duration PathMonitor::compute_delay(Timestamp timestamp, TimePoint now) const {
  return subtract_timestamps(to_timestamp(now) - timestamp, clock_difference_.value_or(0));
}

void PathMonitor::update_base_delay(Duration delay, TimePoint now) {
  const auto drift = std::chrono::floor<std::chrono::microseconds>((now - drift_time_) * clock_drift_);
  drift_time_ += std::chrono::floor<Duration>(drift / clock_drift_);
  const bool may_rise = is_delay_persistent_ || now > reply_time_ + kDriftPeriod;
  const Duration base_change = std::min<Duration>(delay, may_rise ? drift : 0us);
  base_round_trip_time_ += std::max<Duration>(base_change, 0s);
  period_min_delay_ = std::min(period_min_delay_, delay);
  shift_base_delay(base_change);
  if (now - period_start_time_ < kDriftPeriod) return;
  // Drift raises the minimum delay in every period. The queue of other traffic raises it once.
  const double slope = to_seconds(period_min_delay_ - previous_min_delay_) / to_seconds(now - period_start_time_);
  clock_drift_ = std::clamp(2 * slope, kMinClockDrift, kMaxClockDrift);
  previous_min_delay_ = std::exchange(period_min_delay_, kMaxDelayChange);
  period_start_time_ = now;
}

void PathMonitor::shift_base_delay(Duration change) {
  clock_difference_ = clock_difference_.value_or(0) + static_cast<Timestamp>(change / 1us);
  period_min_delay_ -= change;
  previous_min_delay_ -= change;
  latest_delay_ -= change;
}

void PathMonitor::record_delay(Timestamp timestamp, bool is_overtaken, TimePoint now) {
  update_base_delay(compute_delay(timestamp, now), now);
  const Duration delay = compute_delay(timestamp, now);
  sample_.queueing_delay = std::min(sample_.queueing_delay, delay);
  if (is_overtaken) {
    reordering_extent_ = std::clamp(delay - latest_delay_, reordering_extent_, kMaxReorderingExtent);
    return;
  }
  latest_timestamp_ = timestamp;
  latest_delay_ = delay;
}

void PathMonitor::record_batch(const Batch& batch) {
  const Batch previous = std::exchange(batch_, batch);
  const Duration send_interval = subtract_timestamps(batch.timestamp, previous.timestamp);
  const Duration arrival_interval = batch.arrival_time - previous.arrival_time;
  const uint64_t sent_size = subtract_path_counts(batch.path_count, previous.path_count);
  // A congested link keeps delivering. An outage, or a pause of either end, shows nothing about its capacity.
  const bool is_complete = previous.received_size + kPathCountUnit >= sent_size;
  const Duration usual_interval =
      std::max(sample_.arrival_interval / std::max(sample_batch_count_, 1U), is_complete ? send_interval : 0s);
  if (previous.arrival_time == kInfinitePast || arrival_interval > kMaxDelayChange ||
      (sample_batch_count_ > 0 && arrival_interval > kMinOutageTime + 4 * usual_interval)) {
    return restart_sample();
  }
  jitter_ += (std::chrono::abs(arrival_interval - send_interval) - jitter_) / kAveragedBatchCount;
  delay_range_.add_delay(latest_delay_);
  loss_sample_size_ = std::min(loss_sample_size_, kMiB) + sent_size;
  loss_ += (static_cast<double>(sent_size) * (1 - loss_) - static_cast<double>(previous.received_size)) /
           static_cast<double>(loss_sample_size_);
  sample_.send_interval += send_interval;
  sample_.arrival_interval += arrival_interval;
  sample_.sent_size += sent_size;
  const uint64_t gap_size = is_complete ? 0 : sent_size - previous.received_size;
  largest_gap_size_ = std::max(largest_gap_size_, gap_size);
  if (gap_size > 0) mean_gap_size_ = (mean_gap_size_ * (kAveragedBatchCount - 1) + gap_size) / kAveragedBatchCount;
  if (++sample_batch_count_ < kMinSampleBatchCount ||
      std::min(sample_.send_interval, sample_.arrival_interval) <
          std::clamp<Duration>(delay_variation_ * 5, kMinSampleInterval, 4 * kMinSampleInterval)) {
    return;
  }
  // Congestion drops packets all through a sample. One long gap is a burst of loss, or a full socket during a pause.
  sample_.received_size =
      std::min(sample_.received_size + Range{sample_.sent_size / sample_batch_count_, largest_gap_size_}.size(),
               sample_.sent_size);
  sample_.gap_size = mean_gap_size_;
  sample_.jitter = jitter_;
  delay_variation_ += (std::min(delay_range_.max_rise, delay_range_.max_fall) - delay_variation_) / 8;
  sample_.delay_variation = delay_variation_;
  complete_sample_ = sample_;
  reordering_extent_ -= reordering_extent_ / 64;
  restart_sample();
}

void PathMonitor::restart_sample() {
  sample_ = {.queueing_delay = kNoDelay};
  sample_batch_count_ = 0;
  largest_gap_size_ = 0;
  delay_range_ = {latest_delay_, latest_delay_};
}

void PathMonitor::DelayRange::add_delay(Duration delay) {
  min_delay = std::min(min_delay, delay);
  max_delay = std::max(max_delay, delay);
  max_rise = std::max(max_rise, delay - min_delay);
  max_fall = std::max(max_fall, max_delay - delay);
}

}  // namespace treecast
