#pragma once

#include "fanout/envelope.h"
#include "net/datagram_reader.h"
#include "net/send_queue.h"
#include "protocol/transport.h"

namespace treecast {

/// An endpoint's side of the exchange with its fan-out daemon. It shares the unicast socket, whose address
/// identifies the endpoint.
class FanoutClient {
 public:
  /// Throws UsageError unless the daemon is on this machine and reachable from `local_address`.
  FanoutClient(const Address& daemon_address, const Address& local_address, SendQueue& send_queue);

  void join_group(TransferId group);
  void leave_group(TransferId group);
  /// Queues the periodic hello if it is due, and returns the time of the next.
  TimePoint poll(TimePoint now);
  /// Whether unicast must go through the daemon; nullopt until it replies or has failed to for 5 s.
  std::optional<bool> carries_unicast() const { return carries_unicast_; }

  /// As in SendQueue. Group data is also refused while a live daemon is 1 MB behind.
  MutableByteView allocate_data(const Destination& destination, uint32_t size, uint32_t segment_size);
  MutableByteView allocate_message(const Destination& destination, uint32_t size);
  /// Passes `handler` the packets in a datagram from the daemon, and any other datagram unchanged.
  void handle_datagram(const Address& source, MutableByteView datagram, const DatagramHandler& handler);

 private:
  void send_hello();
  /// Copies header_ to the start of `buffer`, unless that is empty, and returns the rest.
  MutableByteView write_header(MutableByteView buffer) const;

  SendOptions daemon_;
  SendQueue& send_queue_;
  FanoutHello hello_;
  Address reply_address_;  ///< Differs from the daemon's configured address if it listens on a wildcard.
  std::optional<bool> carries_unicast_;
  uint32_t unanswered_hello_count_ = 0;
  uint32_t pending_credit_count_ = 0;
  uint64_t size_since_credit_request_ = 0;
  TimePoint next_hello_time_ = kInfinitePast;
  Bytes header_;
};

}  // namespace treecast
