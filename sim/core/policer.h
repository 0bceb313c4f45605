#pragma once

#include <algorithm>

#include "fanout/link_model.h"

namespace treecast::sim {

/// A token bucket without a queue.
struct Policer {
  Rate rate;
  uint64_t burst_size = 0;
  TimePoint refill_time = kInfinitePast;  ///< When the bucket is full again.

  /// Takes tokens for the leading packets of `run` that conform, and returns their count. A full bucket admits one
  /// packet of any size.
  uint32_t admit_packets(TimePoint now, const PacketRun& run) {
    refill_time = std::max(refill_time, now);
    const uint64_t capacity = std::max<uint64_t>(burst_size, run.packet_size);
    const uint64_t token_count = capacity - std::min(capacity, rate.get_byte_count(refill_time - now));
    const auto count = static_cast<uint32_t>(std::min<uint64_t>(run.count, token_count / run.packet_size));
    refill_time += rate.get_transmission_time(run.get_prefix_size(count));
    return count;
  }
};

}  // namespace treecast::sim
