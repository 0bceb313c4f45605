#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace treecast {

// clang-format off
#define TREECAST_PROTOCOL_COUNTERS(COUNTER) \
  COUNTER(data_bytes_sent, "Log bytes that the sender transmitted for the first time") \
  COUNTER(reused_bytes, "Log bytes that the sender skipped because an earlier version holds them") \
  COUNTER(repair_bytes_sent, "Log bytes sent to a child that lost them") \
  COUNTER(relay_bytes_sent, "Log bytes forwarded to a child or site that does not receive them from the group") \
  COUNTER(payload_bytes_received, "Log bytes received, duplicates included") \
  COUNTER(group_bytes_received, "Log bytes received from the group") \
  COUNTER(duplicate_bytes_received, "Log bytes received that were already held") \
  COUNTER(out_of_window_bytes, "Log bytes dropped because they were beyond the receive window") \
  COUNTER(requests_sent, "Requests sent to parents") \
  COUNTER(reports_sent, "Report datagrams sent to the parent") \
  COUNTER(parent_changes, "Bindings moved to another parent") \
  COUNTER(group_leaves, "Times that the receiver left the group to catch up at its own rate") \
  COUNTER(corrupt_frames, "Received frames that failed verification") \
  COUNTER(invalid_messages, "Authenticated messages with an invalid field or signature") \
  COUNTER(circuit_breaker_trips, "Times that the sender cut its rate because feedback stopped")
// clang-format on

/// Totals since process start.
struct ProtocolCounters {
#define TREECAST_DECLARE_COUNTER(name, description) uint64_t name = 0;
  TREECAST_PROTOCOL_COUNTERS(TREECAST_DECLARE_COUNTER)
#undef TREECAST_DECLARE_COUNTER
};

struct CounterDescriptor {
  std::string_view name;
  std::string_view description;
  uint64_t ProtocolCounters::*field;
};

#define TREECAST_DESCRIBE_COUNTER(name, description) CounterDescriptor{#name, description, &ProtocolCounters::name},
inline constexpr std::array kProtocolCounterDescriptors{TREECAST_PROTOCOL_COUNTERS(TREECAST_DESCRIBE_COUNTER)};
#undef TREECAST_DESCRIBE_COUNTER

}  // namespace treecast
