#pragma once

#include <memory>
#include <optional>
#include <string>

#include "net/datagram_reader.h"
#include "net/event_loop.h"
#include "net/group_sockets.h"
#include "net/network_monitor.h"
#include "net/overlay_client.h"
#include "net/route_table.h"
#include "net/silent_peer_sender.h"

namespace treecast {

struct EndpointOptions {
  Address listen_address;      ///< Port 0 selects a free port.
  std::string interface_name;  ///< For multicast. Empty: that of listen_address, else of the route to the sender.
  std::optional<Address> fanout_address;  ///< The fan-out daemon on this machine.
};

/// A process's access to the network: unicast, and groups over IP multicast or the fan-out layer. It carries opaque
/// datagrams, and backs the runtime's Transport. Use it on the event loop's thread only:
///
///   while (!is_done) {
///     const TimePoint deadline = node.poll(now);
///     loop.run_once(std::min(deadline, endpoint.flush(now)));
///   }
///
/// A datagram for a kind of group that is not available here is discarded. The fan-out layer never returns a group
/// datagram to its origin; IP multicast does.
class Endpoint {
 public:
  /// `handler` runs inside loop.run_once() for every datagram, with its original source address, and may call any
  /// method. Throws UsageError for an unknown interface or a remote fan-out address, and Error if binding fails.
  /// `create_overlay` is called only if `options` has a fan-out address.
  Endpoint(EventLoop& loop, const EndpointOptions& options, OverlayFactory create_overlay, DatagramHandler handler,
           const SendErrorHandler& on_send_error = {});
  ~Endpoint();

  /// Queues a copy of a control message or MTU probe. It is accepted even while data is refused.
  void send_message(const Destination& destination, ByteView datagram);
  /// The same for a unicast datagram that never passes through the fan-out layer.
  void send_direct_message(const SendOptions& options, ByteView datagram);
  /// Queues a batch of `size` bytes (at most 65,000), to be cut into at most 64 datagrams of `segment_size` bytes; the
  /// last may be shorter. The caller writes the datagrams, back to back, into the returned buffer before its next
  /// call. Returns an empty buffer, having queued nothing, under back-pressure.
  [[nodiscard]] MutableByteView allocate_data(const Destination& destination, uint32_t size, uint32_t segment_size);
  /// Sends what is queued. Call before each sleep. Returns the time by which it must be called again.
  TimePoint flush(TimePoint now);
  /// True if a socket was not read to its end since the last call.
  bool take_unread_flag() { return reader_.take_unread_flag(); }
  /// See DatagramReader.
  TimePoint get_arrival_time() const;

  /// Does nothing if the channel's kind of group is not available here. Throws Error if the kernel refuses.
  /// The group is joined again whenever another interface leads to it, also after a refusal.
  void join_group(const Channel& channel);
  /// Does nothing unless the transfer's group was joined.
  void leave_group(const Channel& channel);
  /// Its subscribers are the channels' ids.
  GroupSockets& get_group_sockets() { return group_sockets_; }

  /// Moves the unicast socket to `address`, unless it has a wildcard address. Throws Error.
  void change_address(const Address& address);
  /// Says why this host cannot reach its peers, while that is so.
  const std::optional<std::string>& get_failure() const { return failure_; }
  /// The same for EndpointOptions::interface_name.
  const std::optional<std::string>& get_group_failure() const { return group_failure_; }
  /// Whether unicast passes through the fan-out layer; nullopt while that is unknown.
  std::optional<bool> is_unicast_carried() const { return fanout_ ? fanout_->carries_unicast() : false; }
  /// The unicast socket, for its address and buffer sizes.
  const UdpSocket& get_socket() const { return socket_; }
  /// Totals over the unicast socket and all group sockets.
  const SocketCounters& get_counters() const { return counters_; }

 private:
  enum class Path : uint8_t { kDirect, kFanout, kUndecided, kUnavailable };
  struct DeferredMessage {
    Address destination;
    Bytes datagram;
  };

  Path select_path(const Destination& destination) const;
  SendOptions prepare_direct_send(const Destination& destination);
  uint32_t select_interface(const Channel& channel) const;
  void send_deferred_messages();
  std::optional<TimePoint> read_socket(UdpSocket& socket);
  void join_ip_group(const Channel& channel);
  void handle_network_change();

  EventLoop& loop_;
  DatagramHandler handler_;
  std::string interface_name_;
  NetworkMonitor monitor_;
  RouteTable routes_;
  SocketCounters counters_;
  UdpSocket socket_;
  SendQueue send_queue_;
  SilentPeerSender silent_peer_sender_{socket_};
  DatagramReader reader_;
  GroupSockets group_sockets_;
  std::unique_ptr<OverlayClient> fanout_;
  std::optional<Address> multicast_route_target_;   ///< The sender address that selected the outgoing interface.
  std::vector<DeferredMessage> deferred_messages_;  ///< Held until the daemon says whether it carries unicast.
  Bytes discard_buffer_;
  std::map<TransferId, Channel> joined_groups_;
  std::optional<Address> latest_sender_address_;
  std::optional<std::string> failure_;
  std::optional<std::string> group_failure_;
};

}  // namespace treecast
