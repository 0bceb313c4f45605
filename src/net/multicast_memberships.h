#pragma once

#include <map>

#include "net/event_loop.h"
#include "net/udp_socket.h"

namespace treecast {

struct MulticastChannel {
  Address group;
  std::optional<Address> source;  ///< For source-specific multicast; its port must be 0.
  uint32_t interface_index = 0;

  auto operator<=>(const MulticastChannel&) const = default;
};

/// The IP multicast groups that a process has joined. Each has a socket bound to the group's address, which therefore
/// receives nothing else. Subscribers to the same channel share a socket, so that each datagram arrives once.
class MulticastMemberships {
 public:
  /// `read_socket` is called when a socket is readable, and may join and leave groups.
  MulticastMemberships(EventLoop& loop, SocketCounters& counters, std::function<void(UdpSocket&)> read_socket)
      : loop_(loop), counters_(counters), read_socket_(std::move(read_socket)) {}
  ~MulticastMemberships();

  /// Replaces the subscriber's previous channel. Throws Error.
  void join_channel(uint64_t subscriber, const MulticastChannel& channel);
  void leave_channel(uint64_t subscriber);

 private:
  EventLoop& loop_;
  SocketCounters& counters_;
  std::function<void(UdpSocket&)> read_socket_;
  std::map<uint64_t, MulticastChannel> subscriptions_;
  std::map<MulticastChannel, int> descriptors_;  ///< The event loop's callbacks own the sockets.
};

}  // namespace treecast
