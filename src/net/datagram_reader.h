#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "base/time.h"
#include "net/udp_socket.h"

namespace treecast {

/// `datagram` is valid during the call, and may be decrypted in place.
using DatagramHandler = std::function<void(const Address& source, MutableByteView datagram)>;

/// Calls `handler` for each `segment_size` > 0 bytes of `batch`.
void dispatch_segments(const Address& source, MutableByteView batch, size_t segment_size,
                       const DatagramHandler& handler);

/// Receive buffers for recvmmsg, which all sockets of a thread can share. Pages become resident only when a datagram
/// is written to them.
class DatagramReader {
 public:
  DatagramReader();

  /// Reads up to `max_count` datagrams or GRO batches without blocking, and calls `handler` for each datagram.
  /// Makes no further system call after 20 ms. Returns the last datagram's arrival time if the socket may hold more.
  std::optional<TimePoint> read_datagrams(UdpSocket& socket, const DatagramHandler& handler, int max_count = 64);
  /// When the kernel received the latest datagram that was passed to a handler.
  TimePoint get_arrival_time() const { return arrival_time_; }
  /// True if a read since the last call ended at its `max_count` or its time limit.
  bool take_unread_flag() { return std::exchange(has_unread_datagrams_, false); }

 private:
  /// Makes one system call. Returns true if the socket may hold more.
  bool read_batch(UdpSocket& socket, const DatagramHandler& handler);
  std::unique_ptr<uint8_t[]> buffers_;
  bool has_unread_datagrams_ = false;
  TimePoint arrival_time_;
};

}  // namespace treecast
