#include "protocol/receiver/loss_detector.h"

namespace treecast {

bool LossDetector::poll(const RangeSet& received, Range window, Duration round_trip_time, PollTimer& timer) {
  const Offset end = std::min(expected_end_, window.end);
  const bool has_new_gap =
      end > scanned_end_ && layout_.find_first_missing(stripe_, received, std::max(scanned_end_, window.begin)) < end;
  scanned_end_ = end;
  const bool is_retry_due = timer.is_due(retry_time_);
  if (!is_retry_due && !(has_new_gap && retry_time_ == kInfiniteFuture)) return has_new_gap;

  const Offset oldest_gap = layout_.find_first_missing(stripe_, received, window.begin);
  const bool is_unrepaired = is_retry_due && oldest_gap == oldest_gap_;
  oldest_gap_ = oldest_gap;
  retry_interval_ = is_unrepaired ? std::min<Duration>(retry_interval_ * 2, 1s) : round_trip_time * 5 / 4 + 8ms;
  retry_time_ = oldest_gap < end ? timer.now + retry_interval_ : kInfiniteFuture;
  timer.schedule(retry_time_);
  return has_new_gap || is_unrepaired;
}

}  // namespace treecast
