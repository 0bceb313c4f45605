#pragma once

#include <atomic>
#include <cstdint>

namespace treecast {

/// The daemon's own counters, as described in docs/fanout.md. The sending threads also write the atomic ones.
struct FanoutCounters {
  std::atomic<uint64_t> overload_drops = 0;
  std::atomic<uint64_t> max_send_delay_us = 0;
  uint64_t delayed_credits = 0;
  uint64_t shared_deliveries = 0;
  uint64_t invalid_datagrams = 0;
  uint64_t unroutable_packets = 0;
  uint64_t config_errors = 0;
  uint64_t forest_bytes_sent = 0;
  uint64_t forest_timeouts = 0;
  uint64_t forest_late_batches = 0;
  uint64_t forest_reroutes = 0;
};

}  // namespace treecast
