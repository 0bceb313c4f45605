#pragma once

#include "protocol/connection/loss_recovery.h"
#include "wire/announcement.h"

namespace treecast {

/// Finds the largest IP packet that a path carries, by RFC 8899: it probes the ceiling, and then the common sizes.
class MtuDiscovery {
 public:
  MtuDiscovery(uint32_t max_packet_size, uint32_t ip_header_size);

  uint32_t get_packet_size() const { return packet_size_; }
  /// The stream bytes in a packet of `packet_size` bytes.
  uint32_t get_segment_size(uint32_t packet_size) const { return packet_size - overhead_; }
  /// The sizes to probe now. Call it only while data waits that needs several packets.
  std::vector<uint32_t> take_probe_sizes(TimePoint now);
  /// Returns to the smallest size if larger packets have stopped arriving.
  void handle_outcomes(const PacketOutcomes& outcomes, TimePoint now);

 private:
  uint32_t max_packet_size_;
  uint32_t overhead_;
  uint32_t packet_size_ = kMinPacketSize;
  uint32_t probe_count_ = 0;  ///< In flight.
  uint32_t attempt_count_ = 0;
  TimePoint search_time_ = kInfinitePast;
  /// Round trips in which large packets were lost, since one of the full size arrived.
  uint32_t loss_round_count_ = 0;
  TimePoint loss_round_time_ = kInfinitePast;
  uint64_t lost_segment_size_ = 0;
};

}  // namespace treecast
