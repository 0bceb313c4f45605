#pragma once

#include <utility>

#include "protocol/rate/rate_estimator.h"
#include "protocol/transport.h"

namespace treecast {

/// Treats the queue of the sender's own interface as a path. A TCP flow from the same host starves behind a queue of
/// a few milliseconds, which members cannot tell from their jitter.
class SendQueueMonitor {
 public:
  explicit SendQueueMonitor(TrafficClass traffic_class) : estimator_(traffic_class, 1) {}

  /// Call before sending. `sent_byte_count` is the total so far.
  void poll(const Transport& transport, uint64_t sent_byte_count, TimePoint now) {
    const uint64_t size = sent_byte_count - sample_byte_count_;
    if (size == 0) return;
    if (min_queued_size_ > 0) min_queued_size_ = std::min(min_queued_size_, transport.get_queued_size());
    if (now - sample_time_ < kMinSampleInterval) return;
    const Duration interval = std::min<Duration>(now - std::exchange(sample_time_, now), 1s);
    const Duration delay = std::max(Rate::from_bytes(size, interval), kLowestRate)
                               .get_transmission_time(std::exchange(min_queued_size_, kMaxOffset));
    const Duration departure_interval = std::max(interval + delay - std::exchange(delay_, delay), interval / 2);
    estimator_.add_sample({interval, departure_interval, size, size, /*gap_size=*/0, delay}, kStandardPacketSize);
    sample_byte_count_ = sent_byte_count;
  }
  const RateEstimate& get_signal() const { return estimator_.get_signal(); }

 private:
  RateEstimator estimator_;
  TimePoint sample_time_ = kInfinitePast;
  uint64_t sample_byte_count_ = 0;
  uint64_t min_queued_size_ = 0;
  Duration delay_{};
};

}  // namespace treecast
