#pragma once

#include <map>

#include "net/event_loop.h"
#include "net/udp_socket.h"

namespace treecast {

struct GroupAddress {
  Address address;                ///< An IP multicast group, or a local address to which an overlay delivers.
  std::optional<Address> source;  ///< For source-specific multicast; its port must be 0.
  uint32_t interface_index = 0;

  auto operator<=>(const GroupAddress&) const = default;
};

/// The sockets of the groups that a process has joined. They receive nothing else, so a backlog of a group's data
/// delays no unicast message. Subscribers to the same address share a socket, so that each datagram arrives once.
///
/// After an overflow, the kernel drops a socket's datagrams until its queue is empty. An overloaded process thus loses
/// one long range of the log, at no cost, instead of a part of every frame.
class GroupSockets {
 public:
  /// Reads from a readable socket, and may join and leave groups. Returns as DatagramReader::read_datagrams() does.
  using SocketReader = std::function<std::optional<TimePoint>(UdpSocket&)>;

  GroupSockets(EventLoop& loop, SocketCounters& counters, SocketReader read_socket)
      : loop_(loop), counters_(counters), read_socket_(std::move(read_socket)) {}
  ~GroupSockets();

  /// Replaces the subscriber's previous group. Returns the socket's port. Throws Error.
  uint16_t join_group(uint64_t subscriber, const GroupAddress& address);
  /// These do nothing unless the subscriber has joined.
  void leave_group(uint64_t subscriber);
  /// A socket is not read while all of its subscribers are paused.
  void set_paused(uint64_t subscriber, bool is_paused);
  /// The time before which all datagrams that arrived have been read.
  TimePoint get_backlog_time(uint64_t subscriber) const;

 private:
  struct Group {
    Group(const SocketOptions& options, SocketCounters& counters, const GroupAddress& group_address)
        : socket(options, counters), address(group_address) {}

    UdpSocket socket;
    GroupAddress address;
    std::map<uint64_t, bool> pause_flags;  ///< By subscriber.
    bool is_watched = false;
    bool is_draining = false;
    uint32_t drop_count = 0;  ///< Before the latest read, or at the end of the latest drain.
    TimePoint backlog_time = kInfiniteFuture;
  };

  void update_watch(const std::shared_ptr<Group>& group);
  void read_group(Group& group);

  EventLoop& loop_;
  SocketCounters& counters_;
  SocketReader read_socket_;
  std::map<uint64_t, std::shared_ptr<Group>> groups_;  ///< By subscriber.
};

}  // namespace treecast
