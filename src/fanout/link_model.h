#pragma once

#include <limits>
#include <vector>

#include "base/bytes.h"
#include "base/rate.h"

namespace treecast {

/// One direction of a link. Probabilities are per packet, from 0 to 1. Sizes include the IP and UDP headers.
struct LinkParameters {
  double loss = 0;
  double burst_length = 1;  ///< Mean number of consecutive losses. 1 selects independent loss.
  Duration delay{};
  Duration jitter{};  ///< A uniform extra delay of up to this much for each run. It never reorders packets.
  double reorder = 0;
  Duration reorder_delay = 1ms;  ///< The extra delay of a reordered packet.
  double duplicate = 0;
  double corrupt = 0;
  Rate rate = kUnlimitedRate;  ///< Nonzero.
  uint64_t queue_size = kMiB;  ///< Bytes that may wait for transmission; the excess is dropped at the tail.
  uint32_t mtu = std::numeric_limits<uint32_t>::max();
  /// The packets of a run that are transmitted within this time arrive together, when the last of them does.
  Duration coalescing_interval = 1ms;

  bool operator==(const LinkParameters&) const = default;
};

/// `count` > 0 back-to-back packets of `packet_size` bytes, except that the last has `last_packet_size` <= packet_size.
struct PacketRun {
  uint32_t count = 1;
  uint32_t packet_size = 0;
  uint32_t last_packet_size = packet_size;

  /// Total size of the packets whose index is below `end_index`.
  uint64_t get_prefix_size(uint32_t end_index) const {
    return uint64_t{end_index} * packet_size - (end_index == count ? packet_size - last_packet_size : 0);
  }
};

/// Consecutive packets of a run that reach the far end together.
struct LinkDelivery {
  uint32_t first_index = 0;
  uint32_t count = 0;
  TimePoint arrival_time;
  bool is_corrupted = false;  ///< The caller damages the packet. Implies count == 1.

  bool operator==(const LinkDelivery&) const = default;
};

/// offered = delivered + dropped, and dropped_packets = lost + overflow + oversized. Duplicates count only as such.
struct LinkCounters {
  uint64_t offered_packets = 0;
  uint64_t offered_bytes = 0;
  uint64_t delivered_packets = 0;
  uint64_t delivered_bytes = 0;
  uint64_t overflow_packets = 0;   ///< Dropped because the queue was full.
  uint64_t oversized_packets = 0;  ///< Dropped for exceeding the MTU.
  uint64_t reordered_packets = 0;
  uint64_t duplicated_packets = 0;
  uint64_t corrupted_packets = 0;

  uint64_t get_dropped_packets() const { return offered_packets - delivered_packets; }
  uint64_t get_dropped_bytes() const { return offered_bytes - delivered_bytes; }
};

/// Decides what happens to the packets on one direction of a link: MTU check, queue, loss, then delay. It has no I/O
/// and no clock, and equal seeds and calls give equal results.
class LinkModel {
 public:
  LinkModel(const LinkParameters& parameters, uint64_t seed);

  /// Applies to later packets. Those already in the queue keep their arrival times.
  void set_parameters(const LinkParameters& parameters);
  const LinkParameters& get_parameters() const { return parameters_; }
  /// Restarts the random sequence without changing any statistic. Replicas of a link that are reseeded alike before
  /// each run make the same decisions, even after one of them has missed a run.
  void reseed(uint64_t seed);

  /// Offers `run` at `now`, which should not decrease between calls. Replaces the contents of `deliveries`, in order of
  /// index, and adds to `counters`. A duplicated packet appears twice. Takes time proportional to the number of
  /// deliveries and loss bursts, not to run.count.
  void transmit(TimePoint now, const PacketRun& run, std::vector<LinkDelivery>& deliveries, LinkCounters& counters);
  /// The time that a packet offered at `now` would wait in the queue.
  Duration get_queue_delay(TimePoint now) const { return std::max(idle_time_, now) - now; }

 private:
  uint32_t find_queue_limit(TimePoint now, const PacketRun& run, uint32_t first_index) const;
  void apply_loss(LinkDelivery packets, std::vector<LinkDelivery>& deliveries, const PacketRun& run,
                  LinkCounters& counters);
  void apply_faults(LinkDelivery packets, std::vector<LinkDelivery>& deliveries, LinkCounters& counters);
  void draw_all_gaps();
  void draw_loss_burst();
  double get_recovery_probability() const;
  uint64_t draw_gap(double probability);
  double draw_uniform();

  LinkParameters parameters_;
  uint64_t random_state_;
  TimePoint idle_time_ = kInfinitePast;  ///< When the queue becomes empty.
  TimePoint last_arrival_time_ = kInfinitePast;
  bool was_last_packet_lost_ = false;
  // Each gap is the number of packets that pass before the next event of its kind.
  uint64_t loss_gap_ = 0;
  uint64_t loss_burst_length_ = 0;
  uint64_t reorder_gap_ = 0;
  uint64_t duplicate_gap_ = 0;
  uint64_t corrupt_gap_ = 0;
};

}  // namespace treecast
