#pragma once

#include <deque>

#include "protocol/connection/packet.h"
#include "protocol/connection/round_trip_estimator.h"

namespace treecast {

/// Consecutive packets that left together and await an acknowledgment.
struct SentPackets {
  Range numbers;
  Range stream_range;
  uint32_t segment_size = 0;
  uint32_t probed_packet_size = 0;  ///< Nonzero for an MTU probe.
  TimePoint send_time;
};

/// The stream bytes of those `packets` that were sent after `start_time` and no later than `end_time`.
double sum_sizes(const std::vector<SentPackets>& packets, TimePoint start_time, TimePoint end_time = kInfiniteFuture);

/// The delays of one packet, without the time that it and its feedback waited in the hosts' sockets.
struct DelaySample {
  Duration round_trip{};
  uint32_t one_way_us = 0;  ///< Includes the offset between the two clocks, modulo 2^32.
};

/// What a feedback or a timeout has revealed. An entry may be a part of what left together.
struct PacketOutcomes {
  std::vector<SentPackets> acknowledged;
  std::vector<SentPackets> lost;
  std::vector<SentPackets> late;  ///< Acknowledged after they were declared lost.
  std::optional<DelaySample> delay;

  void clear();
};

/// Loss detection by RFC 9002, section 6.1, with a reordering window that adapts as in RFC 8985. Its work follows
/// the number of batches and gaps, not that of packets.
class LossRecovery {
 public:
  explicit LossRecovery(Duration initial_round_trip) : round_trip_(initial_round_trip) {}

  void record_sent(const SentPackets& packets);
  /// `feedback` must cover only packets that were sent. Both functions add to `outcomes`.
  void handle_feedback(const Feedback& feedback, TimePoint arrival_time, TimePoint now, PacketOutcomes& outcomes);
  void detect_losses(TimePoint now, PacketOutcomes& outcomes);

  /// When detect_losses() has more to do.
  TimePoint get_loss_time() const { return loss_time_; }
  bool has_packets_in_flight() const { return !in_flight_.empty(); }
  /// In stream bytes.
  uint64_t get_in_flight_size() const { return in_flight_size_; }
  const RoundTripEstimator& get_round_trip() const { return round_trip_; }

 private:
  /// The first part of `numbers` that left together. `numbers.begin` must be in flight or lost.
  SentPackets find_packets(Range numbers) const;
  /// Moves the packets of `set` that are in `numbers` to `output`.
  void extract_packets(RangeSet& set, Range numbers, std::vector<SentPackets>& output) const;
  void discard_history(TimePoint now);

  RoundTripEstimator round_trip_;
  std::deque<SentPackets> history_;
  RangeSet in_flight_;
  RangeSet lost_;
  uint64_t in_flight_size_ = 0;
  PacketNumber acknowledged_end_ = 0;
  TimePoint loss_time_ = kInfiniteFuture;
  /// Zero until the path has reordered packets. From then on, only time declares a loss.
  Duration reordering_window_{};
};

}  // namespace treecast
