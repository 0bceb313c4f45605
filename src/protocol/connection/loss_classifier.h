#pragma once

#include <algorithm>

namespace treecast {

/// Tells congestion from random loss by its rate. The rate of random loss is that seen while the queue is empty. A
/// cumulative sum (Page, 1954) detects loss well above it.
class LossClassifier {
 public:
  /// The counts are in full packets.
  void add_packets(double acknowledged_count, double lost_count, bool is_queue_empty) {
    const double count = acknowledged_count + lost_count;
    if (is_queue_empty) {
      const double decay = kSampleSize / std::max(sampled_count_ + count, kSampleSize);
      sampled_count_ = (sampled_count_ + count) * decay;
      sampled_loss_count_ = (sampled_loss_count_ + lost_count) * decay;
    }
    const double tolerated_rate = std::min(2 * (sampled_loss_count_ + 1) / (sampled_count_ + 1) + kMargin, kMaxRate);
    excess_count_ = std::max(excess_count_ + lost_count - tolerated_rate * count, 0.0);
  }

  bool has_random_loss() const { return sampled_loss_count_ > 0.5; }

  /// Returns true, and starts anew, if the excess is significant for a window of `window_count` packets.
  bool take_congestion(double window_count) {
    const bool is_significant = excess_count_ > kMinExcessCount + kWindowShare * window_count;
    if (is_significant) excess_count_ = 0;
    return is_significant;
  }

 private:
  static constexpr double kSampleSize = 2000;
  static constexpr double kMargin = 0.005;
  static constexpr double kMaxRate = 0.1;
  static constexpr double kMinExcessCount = 8;
  static constexpr double kWindowShare = 1.0 / 64;

  double sampled_count_ = 0;
  double sampled_loss_count_ = 0;
  double excess_count_ = 0;
};

}  // namespace treecast
