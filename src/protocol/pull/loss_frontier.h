#pragma once

#include <utility>

#include "protocol/pull/missing_bytes.h"
#include "protocol/pull/peer.h"

namespace treecast {

/// Decides, for each stripe of the group, below which offset the missing bytes were lost and not just reordered.
class LossFrontier {
 public:
  explicit LossFrontier(uint32_t stripe_count)
      : sent_ends_(stripe_count), checked_ends_(stripe_count), lost_ends_(stripe_count) {}

  /// The group's source has sent the stripe's bytes below `offset`.
  void advance_sent_end(StripeIndex stripe, Offset offset) {
    sent_ends_[stripe] = std::clamp(offset, sent_ends_[stripe], kMaxOffset);
    max_sent_end_ = std::max(max_sent_end_, sent_ends_[stripe]);
  }

  /// The bytes below `known_end` exist.
  void poll(const MissingBytes& missing, Offset known_end, Duration reordering_delay, PollTimer& timer) {
    if (timer.now >= check_time_) skip_idle_sources(known_end, timer.now);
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

  /// A source that sends nothing, although bytes exist, will not send them: a gateway forwards only new arrivals.
  void skip_idle_sources(Offset known_end, TimePoint now) {
    const Offset overdue_end = std::exchange(checked_known_end_, known_end);
    for (StripeIndex stripe = 0; stripe < sent_ends_.size(); ++stripe) {
      if (sent_ends_[stripe] == checked_ends_[stripe]) advance_sent_end(stripe, overdue_end);
    }
    checked_ends_ = sent_ends_;
    check_time_ = now + kOverdueDelay;
  }

  std::vector<Offset> sent_ends_;
  std::vector<Offset> checked_ends_;  ///< sent_ends_ at the last check for idle sources.
  Offset checked_known_end_ = 0;
  TimePoint check_time_ = kInfinitePast;
  std::vector<Offset> snapshot_;
  std::vector<Offset> lost_ends_;
  Offset max_sent_end_ = 0;
  TimePoint snapshot_time_ = kInfiniteFuture;
  TimePoint advance_time_ = kInfinitePast;
};

}  // namespace treecast
