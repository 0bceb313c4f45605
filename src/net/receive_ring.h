#pragma once

#include <liburing.h>

#include <functional>

#include "base/bytes.h"

namespace treecast {

/// Receives from one socket with io_uring's multishot recvmsg and provided buffers. Needs Linux 6.1.
/// The kernel defers its work until read_batch(), so epoll still reports the socket. Used on one thread only.
class ReceiveRing {
 public:
  using MessageHandler = std::function<void(msghdr& message, MutableByteView batch)>;
  static constexpr int kBufferCount = 64;

  /// Throws Error.
  explicit ReceiveRing(int socket_descriptor);
  ReceiveRing(const ReceiveRing&) = delete;
  ReceiveRing& operator=(const ReceiveRing&) = delete;
  ~ReceiveRing();

  /// Makes one system call. Returns the number of messages passed to `handler`.
  int read_batch(const MessageHandler& handler);

 private:
  void provide_buffer(uint16_t index);

  alignas(4 * kKiB) std::array<io_uring_buf, kBufferCount> buffer_ring_{};
  std::array<std::array<uint8_t, 66 * kKiB>, kBufferCount> buffers_;
  io_uring ring_{};
  msghdr layout_{.msg_namelen = 32, .msg_controllen = 2 * CMSG_SPACE(sizeof(uint32_t))};
  int socket_descriptor_;
  bool is_armed_ = false;
};

}  // namespace treecast
