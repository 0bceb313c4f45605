#include "protocol/connection/arrival_history.h"

namespace treecast {
namespace {

/// So many ranges fit into the smallest packet.
constexpr size_t kMaxRangeCount = 64;

}  // namespace

bool ArrivalHistory::is_duplicate(const ConnectionPackets& packets) const {
  const PacketNumber first = packets.header.number;
  return first < get_next_number() && (first < forgotten_end_ || numbers_.contains({first, first + packets.count}));
}

void ArrivalHistory::record_packets(const ConnectionPackets& packets, TimePoint arrival_time) {
  const PacketNumber first = packets.header.number;
  const PacketNumber expected = get_next_number();
  numbers_.insert({first, first + packets.count});
  if (first + packets.count > expected) highest_arrival_time_ = arrival_time;
  lowest_new_numbers_[0] = std::min(lowest_new_numbers_[0], first);
  is_feedback_due_ |= packets.header.requests_feedback || (first != expected && packets.stream_size > 0);
  if (first > expected) ++new_gap_count_;
  if (numbers_.get_ranges().size() <= kMaxRangeCount) return;
  forgotten_end_ = numbers_.get_ranges().front().end;
  numbers_.erase({0, forgotten_end_});
}

bool ArrivalHistory::is_feedback_full() const { return is_feedback_due_ && new_gap_count_ >= kMaxRangeCount / 4; }

Feedback ArrivalHistory::create_feedback(TimePoint now) const {
  Feedback feedback{.delay_us = static_cast<uint64_t>(std::max(now - highest_arrival_time_, 0ns) / 1us)};
  const PacketNumber lowest = std::ranges::min(lowest_new_numbers_);
  for (const Range range : numbers_.get_ranges()) {
    if (range.end > lowest) feedback.packet_numbers.insert(range);
  }
  return feedback;
}

void ArrivalHistory::mark_feedback_sent() {
  std::shift_right(lowest_new_numbers_.begin(), lowest_new_numbers_.end(), 1);
  lowest_new_numbers_[0] = kMaxOffset;
  new_gap_count_ = 0;
  is_feedback_due_ = false;
}

}  // namespace treecast
