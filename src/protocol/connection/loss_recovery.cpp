#include "protocol/connection/loss_recovery.h"

#include <utility>

namespace treecast {
namespace {

constexpr uint64_t kPacketThreshold = 3;

}  // namespace

double sum_sizes(const std::vector<SentPackets>& packets, TimePoint start_time, TimePoint end_time) {
  uint64_t size = 0;
  for (const SentPackets& entry : packets) {
    if (entry.send_time > start_time && entry.send_time <= end_time) size += entry.stream_range.size();
  }
  return static_cast<double>(size);
}

void PacketOutcomes::clear() {
  acknowledged.clear();
  lost.clear();
  late.clear();
  delay.reset();
}

void LossRecovery::record_sent(const SentPackets& packets) {
  history_.push_back(packets);
  in_flight_.insert(packets.numbers);
  in_flight_size_ += packets.stream_range.size();
}

void LossRecovery::handle_feedback(const Feedback& feedback, TimePoint arrival_time, TimePoint now,
                                   PacketOutcomes& outcomes) {
  for (const Range numbers : feedback.packet_numbers.get_ranges()) {
    extract_packets(in_flight_, numbers, outcomes.acknowledged);
    extract_packets(lost_, numbers, outcomes.late);
  }
  for (const SentPackets& packets : outcomes.acknowledged) in_flight_size_ -= packets.stream_range.size();

  const PacketNumber end = feedback.packet_numbers.get_upper_bound();
  acknowledged_end_ = std::max(acknowledged_end_, end);
  if (!outcomes.acknowledged.empty() && outcomes.acknowledged.back().numbers.end == end) {
    const TimePoint send_time = outcomes.acknowledged.back().send_time;
    round_trip_.add_sample(now - send_time);
    const Duration elapsed = arrival_time - send_time;
    if (std::cmp_less(feedback.delay_us, elapsed / 1us)) {
      outcomes.delay = {elapsed - static_cast<int64_t>(feedback.delay_us) * 1us,
                        feedback.arrival_time_us - static_cast<uint32_t>(send_time.time_since_epoch() / 1us)};
    }
  }
  for (const SentPackets& packets : outcomes.late) {
    const Duration lateness = now - packets.send_time - round_trip_.get_latest();
    reordering_window_ = std::max({reordering_window_, lateness * 5 / 4, Duration(1us)});
  }
  detect_losses(now, outcomes);
}

void LossRecovery::detect_losses(TimePoint now, PacketOutcomes& outcomes) {
  const Duration round_trip = std::max(round_trip_.get_smoothed(), round_trip_.get_latest());
  const Duration loss_delay =
      std::max(round_trip + std::max(round_trip / 8, reordering_window_), RoundTripEstimator::kTimerGranularity);
  const PacketNumber threshold_end =
      reordering_window_ == 0ns ? Range{kPacketThreshold, acknowledged_end_}.size() : PacketNumber{0};
  loss_time_ = kInfiniteFuture;
  for (Range numbers; !(numbers = in_flight_.find_first_overlap({0, acknowledged_end_})).empty();) {
    SentPackets packets = find_packets(numbers);
    if (packets.send_time + loss_delay > now) {
      if (numbers.begin >= threshold_end) {
        loss_time_ = packets.send_time + loss_delay;
        break;
      }
      packets = find_packets(numbers.intersect({0, threshold_end}));
    }
    in_flight_.erase(packets.numbers);
    in_flight_size_ -= packets.stream_range.size();
    lost_.insert(packets.numbers);
    outcomes.lost.push_back(packets);
  }
  discard_history(now);
}

SentPackets LossRecovery::find_packets(Range numbers) const {
  const SentPackets& whole =
      *std::ranges::upper_bound(history_, numbers.begin, {}, [](const auto& packets) { return packets.numbers.end; });
  const auto get_offset = [&](PacketNumber number) {
    return whole.stream_range.begin + (number - whole.numbers.begin) * whole.segment_size;
  };
  SentPackets part = whole;
  part.numbers = whole.numbers.intersect(numbers);
  part.stream_range = whole.stream_range.intersect({get_offset(part.numbers.begin), get_offset(part.numbers.end)});
  return part;
}

void LossRecovery::extract_packets(RangeSet& set, Range numbers, std::vector<SentPackets>& output) const {
  for (Range overlap, rest = numbers; !(overlap = set.find_first_overlap(rest)).empty();) {
    rest.begin = output.emplace_back(find_packets(overlap)).numbers.end;
  }
  set.erase(numbers);
}

// A lost packet stays for a while, so that its late acknowledgment shows the reordering.
void LossRecovery::discard_history(TimePoint now) {
  const TimePoint expiry_time = now - 4 * std::max<Duration>(round_trip_.get_probe_timeout(), 10ms);
  for (; !history_.empty(); history_.pop_front()) {
    const SentPackets& first = history_.front();
    if (!in_flight_.find_first_overlap(first.numbers).empty()) return;
    if (first.send_time > expiry_time && !lost_.find_first_overlap(first.numbers).empty()) return;
    lost_.erase(first.numbers);
  }
}

}  // namespace treecast
