#include "protocol/connection/arrival_history.h"

namespace treecast {
namespace {

/// So many ranges fit into the smallest packet.
constexpr size_t kMaxFeedbackRangeCount = 48;
/// A packet that is reordered behind more gaps than this is dropped.
constexpr size_t kMaxHistoryRangeCount = 1024;

}  // namespace

bool ArrivalHistory::is_duplicate(const ConnectionPackets& packets) const {
  const PacketNumber first = packets.header.number;
  return first < get_next_number() && (first < forgotten_end_ || numbers_.contains({first, first + packets.count}));
}

void ArrivalHistory::record_packets(const ConnectionPackets& packets, TimePoint arrival_time) {
  const Range numbers{packets.header.number, packets.header.number + packets.count};
  const PacketNumber expected = get_next_number();
  numbers_.insert(numbers);
  new_numbers_[0].insert(numbers);
  if (numbers.end > expected) highest_arrival_time_ = arrival_time;
  is_feedback_due_ |= packets.header.requests_feedback || (numbers.begin < expected && packets.stream_size > 0);
  if (numbers_.get_ranges().size() <= 2 * kMaxHistoryRangeCount) return;
  forgotten_end_ = numbers_.get_ranges()[kMaxHistoryRangeCount].end;
  numbers_.erase({0, forgotten_end_});
}

bool ArrivalHistory::is_feedback_full() const {
  return new_numbers_[0].get_ranges().size() >= kMaxFeedbackRangeCount / 2;
}

Feedback ArrivalHistory::create_feedback(TimePoint now) const {
  Feedback feedback{.arrival_time_us = static_cast<uint32_t>(highest_arrival_time_.time_since_epoch() / 1us),
                    .delay_us = static_cast<uint64_t>(std::max(now - highest_arrival_time_, 0ns) / 1us)};
  if (numbers_.empty()) return feedback;
  RangeSet& reported = feedback.packet_numbers;
  reported.insert(numbers_.get_ranges().back());
  for (const RangeSet& numbers : new_numbers_) {
    for (const Range range : numbers.get_ranges()) {
      if (reported.get_ranges().size() == kMaxFeedbackRangeCount) return feedback;
      reported.insert(
          *std::ranges::upper_bound(numbers_.get_ranges(), std::max(range.begin, forgotten_end_), {}, &Range::end));
    }
  }
  return feedback;
}

void ArrivalHistory::mark_feedback_sent() {
  std::rotate(new_numbers_.begin(), new_numbers_.end() - 1, new_numbers_.end());
  new_numbers_[0].clear();
  is_feedback_due_ = false;
}

}  // namespace treecast
