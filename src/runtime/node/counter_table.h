#pragma once

#include <span>

#include "net/udp_socket.h"
#include "protocol/counters.h"
#include "treecast/status.h"

namespace treecast {

// clang-format off
#define TREECAST_RUNTIME_COUNTERS(COUNTER) \
  COUNTER(packets_sent, "Datagrams sent") \
  COUNTER(packets_received, "Datagrams received, invalid ones included") \
  COUNTER(wrong_key_packets, "Datagrams sealed with a cluster key that this process lacks") \
  COUNTER(wrong_version_packets, "Datagrams of another wire version") \
  COUNTER(unknown_session_packets, "Data packets dropped because their connection or session is unknown") \
  COUNTER(authentication_failures, "Datagrams that were truncated, corrupted or forged") \
  COUNTER(malformed_packets, "Authenticated datagrams that could not be decoded") \
  COUNTER(unsupported_messages, "Messages of a type that only a later release knows") \
  COUNTER(tcp_fallbacks, "Connections that use UDP because TCP did not reach the peer") \
  COUNTER(forwarded_packets, "Datagrams that this gateway has passed on for other nodes") \
  COUNTER(longest_loop_turn_us, "The longest turn of the network thread, in microseconds")

#define TREECAST_SOCKET_COUNTERS(COUNTER) \
  COUNTER(kernel_drops, "Datagrams or GRO batches dropped by a full receive buffer or for a wrong checksum") \
  COUNTER(truncated_datagrams, "Datagrams larger than the receive buffer") \
  COUNTER(blocked_sends, "Send calls that met a full socket buffer") \
  COUNTER(send_errors, "Batches dropped because of a send error") \
  COUNTER(send_queue_drops, "Control messages dropped because the send queue was full") \
  COUNTER(oversized_sends, "Datagrams dropped because they exceed the interface's MTU") \
  COUNTER(gso_failures, "Batches that the kernel accepted only as single datagrams")
// clang-format on

struct RuntimeCounters {
#define TREECAST_DECLARE_COUNTER(name, description) uint64_t name = 0;
  TREECAST_RUNTIME_COUNTERS(TREECAST_DECLARE_COUNTER)
#undef TREECAST_DECLARE_COUNTER
};

struct CounterDescription {
  std::string_view name;
  std::string_view description;
};

/// Every counter that status, reports and metrics show.
std::span<const CounterDescription> get_counter_table();

CounterValues collect_counters(const ProtocolCounters& protocol, const RuntimeCounters& runtime,
                               const SocketCounters& socket);

}  // namespace treecast
