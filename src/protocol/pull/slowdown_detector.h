#pragma once

#include "protocol/pull/lane.h"
#include "protocol/rate/rate_estimator.h"

namespace treecast {

/// Tells whether a member pulls much less than it could. A slow stripe may hold back the sender too, so both rates are
/// remembered. A member's bursts above the sender's highest rate are no standard, since they end with its backlog.
class SlowdownDetector {
 public:
  void add_sample(Rate unicast_rate, Rate sender_rate, Duration interval) {
    rate_ = update_average(rate_, unicast_rate, interval, kBehindDelay);
    max_rate_ = std::max(rate_, update_average(max_rate_, rate_, interval, kMemory));
    sender_rate_ = sender_rate;
    max_sender_rate_ = std::max(max_sender_rate_, sender_rate);
  }

  bool is_held_back() const {
    const Rate proven_rate = max_sender_rate_.is_zero() ? max_rate_ : std::min(max_rate_, max_sender_rate_);
    return rate_ < std::max(sender_rate_, proven_rate) * kHeldBackShare;
  }

 private:
  static constexpr Duration kMemory = 1min;
  static constexpr double kHeldBackShare = 2.0 / 3;

  Rate rate_;
  Rate max_rate_;
  Rate sender_rate_;
  Rate max_sender_rate_;  ///< Zero for a member that has begun after the verdict.
};

}  // namespace treecast
