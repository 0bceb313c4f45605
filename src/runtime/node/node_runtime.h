#pragma once

#include "net/event_loop.h"
#include "net/wakeup_coalescer.h"
#include "protocol/environment.h"
#include "runtime/node/datagram_dispatcher.h"
#include "runtime/node/sealed_transport.h"
#include "runtime/node/stop_event.h"
#include "runtime/node/worker_pool.h"

namespace treecast {

class DatagramConnections;
class TcpConnections;

/// What a sender and a receiver have in common: the event loop, sockets, keys, worker threads and counters.
/// Used on one thread.
class NodeRuntime {
 public:
  /// Binds the socket. `sink` is called only inside run_until(). Throws UsageError or Error.
  NodeRuntime(const EndpointOptions& options, const std::vector<ReceiverKey>& keys, PacketSink& sink,
              std::shared_ptr<const Identity> identity = nullptr);
  /// Tells the peers of the connections that were destroyed.
  ~NodeRuntime();

  /// Each turn handles a bounded batch of datagrams and completions, calls `poll` once, flushes the send queue, and
  /// sleeps until the deadline that `poll` returned. Returns when `stop_event` is set or `poll` returns nullopt.
  void run_until(const StopEvent& stop_event, const std::function<std::optional<TimePoint>(TimePoint now)>& poll);

  /// `key_index` is a position in the constructor's `keys`.
  void send_inventory_message(const InventoryMessage& message, const Address& destination, size_t key_index);
  void change_address(const Address& address) { endpoint_.change_address(address); }

  /// In bulk mode, dense traffic waits for several milliseconds, so that it shares a turn.
  void allow_bulk_mode(bool is_allowed) { allows_bulk_mode_ = is_allowed; }
  /// True if this node has lately served data that was no repair of the group's.
  bool is_relaying(TimePoint now) const;

  EventLoop& get_loop() { return loop_; }
  WorkerPool& get_workers() { return workers_; }
  ForwardingEndpoint& get_forwarding() { return forwarding_; }
  KeyRing& get_key_ring() { return key_ring_; }
  Environment& get_environment() { return environment_; }
  const Address& get_local_address() const { return endpoint_.get_socket().get_local_address(); }
  uint32_t get_receive_buffer_size() const { return endpoint_.get_socket().get_receive_buffer_size(); }
  CounterValues get_counters() const;
  /// The problems that an operator should fix on this host.
  std::vector<std::string> get_warnings(TimePoint now) const;

 private:
  std::optional<std::string> get_socket_buffer_warning() const;
  /// Polls the protocol and its connections, until neither has news for the other.
  std::optional<TimePoint> poll_protocol(const std::function<std::optional<TimePoint>(TimePoint)>& poll, TimePoint now);
  /// Sends what is queued, and returns the time by which it must be called again.
  TimePoint flush_output(TimePoint now);
  bool uses_bulk_mode(TimePoint now) const;
  /// Returns the earliest time for the turn after the one that began at `now`.
  TimePoint compute_wake_time(TimePoint now);
  void wait_for_events(TimePoint earliest_time, TimePoint deadline);
  void handle_datagram(const Address& source_address, MutableByteView datagram);
  void handle_envelope(const Address& source_address, MutableByteView datagram);
  void deliver_datagram(const Address& origin, MutableByteView datagram);
  void drain_sockets();
  void handle_send_error(PacketSink& sink, const Address& destination, int error);
  std::optional<std::string> get_network_warning() const;
  void report_network_change();

  RecentWarning send_error_warning_;
  std::optional<std::string> logged_network_warning_;
  EventLoop loop_;
  WorkerPool workers_{loop_};
  RuntimeCounters counters_;
  KeyRing key_ring_;
  DatagramDispatcher dispatcher_;
  Endpoint endpoint_;
  ForwardingEndpoint forwarding_{endpoint_, key_ring_, counters_};
  SealedTransport transport_;
  Environment environment_;
  std::unique_ptr<DatagramConnections> connections_;
  std::unique_ptr<TcpConnections> tcp_connections_;  ///< Null if is_tcp_disabled().
  WakeupCoalescer coalescer_{endpoint_.get_socket().get_receive_buffer_size()};
  RecordCoalescer record_coalescer_;
  bool allows_bulk_mode_ = false;
  /// Of the latest packet from a datagram connection, or to a group.
  TimePoint datagram_data_time_ = kInfinitePast;
  uint64_t packet_count_ = 0;  ///< Received. A jumbo packet counts as several standard ones.
  uint64_t relayed_size_ = 0;  ///< Until the previous turn.
  TimePoint relay_time_ = kInfinitePast;
  uint64_t active_size_ = 0;                     ///< The data received by unicast or sent, until the previous turn.
  const uint8_t* datagram_end_ = nullptr;        ///< Of the latest datagram.
  TimePoint read_time_;                          ///< Of the latest datagram.
  TimePoint turn_start_time_ = kInfiniteFuture;  ///< Of the first datagram of the current turn.
};

}  // namespace treecast
