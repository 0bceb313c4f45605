#pragma once

#include <algorithm>

#include "base/time.h"

namespace treecast {

/// RFC 9002, section 5. The samples include the time for which either host was not scheduled.
class RoundTripEstimator {
 public:
  static constexpr Duration kTimerGranularity = 1ms;

  /// The first sample replaces `initial`.
  explicit RoundTripEstimator(Duration initial) : latest_(initial), smoothed_(initial), variation_(initial / 2) {}

  void add_sample(Duration sample) {
    if (!has_sample_) *this = RoundTripEstimator(sample);
    has_sample_ = true;
    latest_ = sample;
    variation_ += (std::chrono::abs(smoothed_ - sample) - variation_) / 4;
    smoothed_ += (sample - smoothed_) / 8;
  }

  Duration get_latest() const { return latest_; }
  Duration get_smoothed() const { return std::max<Duration>(smoothed_, 1us); }
  Duration get_probe_timeout() const { return smoothed_ + std::max(4 * variation_, kTimerGranularity); }

 private:
  Duration latest_;
  Duration smoothed_;
  Duration variation_;
  bool has_sample_ = false;
};

}  // namespace treecast
