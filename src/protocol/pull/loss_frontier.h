#pragma once

#include "protocol/pull/missing_bytes.h"

namespace treecast {

/// Decides, for each stripe of the group, below which offset the missing bytes were lost and not just reordered.
class LossFrontier {
 public:
  explicit LossFrontier(uint32_t stripe_count) : sent_ends_(stripe_count), lost_ends_(stripe_count) {}

  /// The group's source has sent the stripe's bytes below `offset`.
  void advance_sent_end(StripeIndex stripe, Offset offset) {
    sent_ends_[stripe] = std::clamp(offset, sent_ends_[stripe], kMaxOffset);
    max_sent_end_ = std::max(max_sent_end_, sent_ends_[stripe]);
  }

  void poll(const MissingBytes& missing, Duration reordering_delay, PollTimer& timer) {
    if (snapshot_time_ == kInfiniteFuture) {
      // Without a gap, no wake-up is needed.
      const bool has_gap = !missing.find_first({std::ranges::min(lost_ends_), max_sent_end_}).empty();
      if (!has_gap) lost_ends_ = sent_ends_;
      if (lost_ends_ == sent_ends_) return;
      snapshot_ = sent_ends_;
      snapshot_time_ = timer.now;
    }
    if (!timer.is_due(std::max(snapshot_time_ + reordering_delay, advance_time_ + kMinInterval))) return;
    lost_ends_ = snapshot_;
    snapshot_time_ = kInfiniteFuture;
    advance_time_ = timer.now;
    if (lost_ends_ != sent_ends_) timer.schedule(timer.now + kMinInterval);
  }

  std::span<const Offset> get_lost_ends() const { return lost_ends_; }

 private:
  /// The losses of this interval share their requests.
  static constexpr Duration kMinInterval = 6ms;

  std::vector<Offset> sent_ends_;
  std::vector<Offset> snapshot_;
  std::vector<Offset> lost_ends_;
  Offset max_sent_end_ = 0;
  TimePoint snapshot_time_ = kInfiniteFuture;
  TimePoint advance_time_ = kInfinitePast;
};

}  // namespace treecast
