#pragma once

#include "wire/announcement.h"

namespace treecast {

/// Finds the largest IP packet that a lossy path carries: it tries the maximum, then a hint, and then bisects.
class MtuSearch {
 public:
  explicit MtuSearch(uint32_t max_size) : upper_bound_(max_size), probe_size_(max_size) {}

  bool is_finished() const { return lower_bound_ >= upper_bound_; }
  uint32_t get_probe_size() const { return probe_size_; }
  /// Requires is_finished().
  uint32_t get_result() const { return lower_bound_; }

  /// Records the outcome of one probe. `received_size` is the largest that has arrived so far. `hint` is the result of
  /// another path, or 0.
  void record_outcome(uint32_t received_size, uint32_t hint) {
    lower_bound_ = std::max(lower_bound_, received_size);
    if (received_size < probe_size_) {
      if (++failure_count_ < kMaxFailureCount) return;
      upper_bound_ = probe_size_ - 1;
    }
    failure_count_ = 0;
    const bool is_hint_possible = hint >= lower_bound_ && hint <= upper_bound_;
    probe_size_ = is_hint_possible ? std::max(hint, lower_bound_ + 1) : (lower_bound_ + upper_bound_ + 1) / 2;
  }

 private:
  /// At 20% loss, one path in 390,000 loses this many consecutive probes.
  static constexpr uint32_t kMaxFailureCount = 8;

  uint32_t lower_bound_ = kMinPacketSize;
  uint32_t upper_bound_;
  uint32_t probe_size_;
  uint32_t failure_count_ = 0;
};

}  // namespace treecast
