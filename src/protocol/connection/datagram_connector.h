#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <map>

#include "protocol/connection/datagram_session.h"

namespace treecast {

/// Connections over datagrams: their handshakes, their lifetimes, and their turns to send.
///
///   initiator:  kRequesting --accept--> kOpen --reset, silence or violation--> kClosed
///   acceptor:   kHalfOpen --a packet under the new keys--> kOpen; or --timeout--> removed
class DatagramConnector final : public Connector {
 public:
  /// `transport` carries the signals. `generate_random` is as in Environment.
  DatagramConnector(Transport& transport, PacketNetwork& network, std::function<uint64_t()> generate_random);
  ~DatagramConnector() override;

  std::unique_ptr<Connection> open_connection(const Address& address, const Service& service) override;
  std::unique_ptr<Listener> open_listener(const Service& service) override;

  /// Returns false unless `message` is a ConnectionSignal.
  bool handle_message(const Message& message, const Address& source_address, TimePoint now);
  /// See DatagramSession.
  MutableByteView find_receive_buffer(const PacketHeader& header, uint32_t size);
  /// `packets` must be authenticated.
  void handle_packets(const ConnectionPackets& packets, TimePoint arrival_time, TimePoint now);
  /// Call it after each poll of the protocol. Returns the next deadline.
  TimePoint poll(TimePoint now);
  /// True if the latest poll() has closed a connection or made one writable, so that the protocol needs another.
  bool has_events() const { return has_events_; }

 private:
  enum class Phase : uint8_t { kRequesting, kHalfOpen, kOpen, kClosed };
  struct Entry;
  class Handle;
  class ServiceListener;
  /// The initiator's address and token.
  using RequestKey = std::pair<Address, uint64_t>;

  Entry& add_entry(const Address& address, const Service& service, ConnectionEnd end, uint64_t token);
  Entry* find_entry(ConnectionId id);
  void remove_entry(Entry& entry);
  ServiceListener* find_listener(TransferId channel_id, uint64_t session_tag) const;
  void handle_request(const ConnectionSignal& request, TransferId channel_id, const Address& address, TimePoint now);
  void handle_accept(Entry& entry, const ConnectionSignal& accept, TimePoint now);
  void send_signal(const Entry& entry, ConnectionSignal::Kind kind, uint64_t timestamp = 0);
  void send_reset(const ConnectionSignal& cause, TransferId channel_id, const Address& address);
  void poll_entry(Entry& entry, TimePoint now);
  void poll_session(Entry& entry, TimePoint now);
  void send_batches(TimePoint now);

  Transport& transport_;
  PacketNetwork& network_;
  std::function<uint64_t()> generate_random_;
  /// Each poll reads all entries. An array lets their cache misses overlap.
  boost::container::flat_map<ConnectionId, std::unique_ptr<Entry>> entries_;
  Entry* latest_entry_ = nullptr;  ///< Caches a look-up.
  std::map<RequestKey, ConnectionId> accepted_requests_;
  size_t half_open_count_ = 0;
  std::vector<ServiceListener*> listeners_;
  std::deque<Entry*> send_queue_;  ///< Each sends one batch in turn. Not empty after a poll under back-pressure.
  std::vector<Entry*> polled_entries_;
  bool has_events_ = false;
};

}  // namespace treecast
