#include "protocol/rate/path_monitor.h"

#include <utility>

namespace treecast {
namespace {

/// The base delay may rise by one part in this many of the elapsed time, which covers the drift between two clocks.
constexpr int kClockDriftDivisor = 4000;
constexpr Duration kMaxDelayChange = 3s;
constexpr Duration kMaxReorderingExtent = 80ms;
constexpr Duration kMinSampleInterval = 30ms;
constexpr uint32_t kMinSampleBatchCount = 6;
constexpr Duration kMinOutageTime = 200ms;
constexpr int kAveragedBatchCount = 16;

}  // namespace

void PathMonitor::record_message(Timestamp timestamp, TimePoint now) {
  if (!clock_difference_) {
    clock_difference_ = to_timestamp(now) - timestamp;
    latest_timestamp_ = timestamp;
    drift_time_ = now;
  }
  record_delay(timestamp, now);
}

void PathMonitor::record_data(const DataHeader& header, uint64_t payload_size, TimePoint now) {
  if (!clock_difference_ || std::chrono::abs(compute_delay(header.timestamp, now) - latest_delay_) > kMaxDelayChange) {
    return;
  }
  if (record_delay(header.timestamp, now) && header.path_count != batch_.path_count) {
    record_batch({header.timestamp, header.path_count, now});
  }
  sample_.received_size += payload_size;
  batch_.received_size += payload_size;
}

std::optional<PathSample> PathMonitor::take_sample() { return std::exchange(complete_sample_, std::nullopt); }

Duration PathMonitor::compute_delay(Timestamp timestamp, TimePoint now) const {
  return subtract_timestamps(to_timestamp(now) - timestamp, clock_difference_.value_or(0));
}

bool PathMonitor::record_delay(Timestamp timestamp, TimePoint now) {
  const Duration drift = std::chrono::floor<std::chrono::microseconds>((now - drift_time_) / kClockDriftDivisor);
  drift_time_ += drift * kClockDriftDivisor;
  const Duration base_change = std::min(compute_delay(timestamp, now), drift);
  clock_difference_ = clock_difference_.value_or(0) + static_cast<Timestamp>(base_change / 1us);
  latest_delay_ -= base_change;
  const Duration delay = compute_delay(timestamp, now);
  sample_.queueing_delay = std::min(sample_.queueing_delay, delay);
  if (is_after(latest_timestamp_, timestamp)) {
    reordering_extent_ = std::clamp(delay - latest_delay_, reordering_extent_, kMaxReorderingExtent);
    return false;
  }
  latest_timestamp_ = timestamp;
  latest_delay_ = delay;
  return true;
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
      std::min(sample_.send_interval, sample_.arrival_interval) < kMinSampleInterval) {
    return;
  }
  // Congestion drops packets all through a sample. One long gap is a burst of loss, or a full socket during a pause.
  sample_.received_size =
      std::min(sample_.received_size + Range{sample_.sent_size / sample_batch_count_, largest_gap_size_}.size(),
               sample_.sent_size);
  sample_.gap_size = mean_gap_size_;
  sample_.jitter = jitter_;
  complete_sample_ = sample_;
  reordering_extent_ -= reordering_extent_ / 64;
  restart_sample();
}

void PathMonitor::restart_sample() {
  sample_ = {.queueing_delay = kNoDelay};
  sample_batch_count_ = 0;
  largest_gap_size_ = 0;
}

}  // namespace treecast
