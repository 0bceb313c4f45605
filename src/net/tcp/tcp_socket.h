#pragma once

#include <sys/uio.h>

#include <memory>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "net/descriptor.h"

namespace treecast {

/// What the kernel has measured of a connection's outgoing direction.
struct TcpDeliveryStatistics {
  uint64_t acknowledged_size = 0;
  uint64_t bytes_per_second = 0;
};

/// A non-blocking TCP socket. Destroying it discards the unsent bytes.
class TcpSocket {
 public:
  /// These three throw Error.
  static std::unique_ptr<TcpSocket> open_listening_socket(const Address& address);
  /// Only starts to connect. `local_address` may be a wildcard; its port is ignored.
  static std::unique_ptr<TcpSocket> open_connecting_socket(const Address& local_address, const Address& peer_address,
                                                           uint8_t dscp, uint32_t max_packet_size);
  /// Returns nullptr if no connection waits.
  std::unique_ptr<TcpSocket> accept_socket();

  /// Takes the result of socket() or accept().
  explicit TcpSocket(int descriptor) : descriptor_(descriptor, "cannot create a TCP socket") {}
  ~TcpSocket();

  /// Both return the number of bytes, which is 0 if the call would block, or nullopt if the connection has ended.
  std::optional<size_t> send_bytes(ByteView bytes);
  std::optional<size_t> receive_bytes(std::span<const iovec> buffers);

  void set_dscp(uint8_t dscp);
  /// The socket becomes readable once it holds `size` bytes, or can hold no more.
  void set_receive_threshold(size_t size);
  /// The socket accepts bytes while fewer than `size` wait for their first transmission.
  void set_unsent_limit(size_t size);

  int get_descriptor() const { return descriptor_.get(); }
  /// The payload of the largest packet. Valid once the socket is connected.
  size_t get_segment_size() const;
  size_t get_unread_size() const;
  size_t get_unacknowledged_size() const;
  TcpDeliveryStatistics get_delivery_statistics() const;

 private:
  static std::unique_ptr<TcpSocket> create_socket(const Address& address);
  bool try_set_option(int level, int name, const auto& value);
  void enlarge_buffers();

  Descriptor descriptor_;
};

}  // namespace treecast
