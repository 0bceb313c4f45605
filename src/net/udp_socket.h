#pragma once

#include <sys/uio.h>

#include <atomic>
#include <functional>
#include <memory>
#include <span>

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"
#include "net/descriptor.h"
#include "net/queue_retry_policy.h"

namespace treecast {

/// Limits of one GSO batch. kMaxBatchSize also fits in one unfragmented IPv6 datagram on loopback.
constexpr uint32_t kMaxSegmentCount = 64;
constexpr uint32_t kMaxBatchSize = 65'487;

/// Holds 30 ms of data at 1 Gbit/s. A smaller receive buffer causes a warning.
constexpr uint32_t kMinReceiveBufferSize = 4 * kMiB;

struct SendOptions {
  Address destination;
  uint8_t dscp = 0;
  uint8_t ttl = 0;  ///< 0 selects the system's default.

  bool operator==(const SendOptions&) const = default;
};

/// Datagrams for one destination: the concatenation of `buffers`, cut into segments of `segment_size` bytes. The last
/// segment may be shorter.
struct OutgoingBatch {
  SendOptions options;
  std::span<const iovec> buffers;
  uint32_t segment_size = 0;

  bool is_segmented() const;
};

/// Readable from any thread.
struct SocketCounters {
  std::atomic<uint64_t> send_errors = 0;          ///< Batches dropped by ENETUNREACH, EPERM and the like.
  std::atomic<uint64_t> oversized_sends = 0;      ///< Datagrams dropped for exceeding the interface's MTU.
  std::atomic<uint64_t> blocked_sends = 0;        ///< Calls that met EAGAIN or ENOBUFS.
  std::atomic<uint64_t> send_queue_drops = 0;     ///< Control messages dropped because the send queue was full.
  std::atomic<uint64_t> gso_failures = 0;         ///< Batches that the kernel accepted only as single datagrams.
  std::atomic<uint64_t> kernel_drops = 0;         ///< See ReceiveQueue::drop_count; a GRO batch counts once.
  std::atomic<uint64_t> truncated_datagrams = 0;  ///< Received, but larger than the buffer.
};

/// Receives the errno with which the kernel refused a datagram. Must not send.
using SendErrorHandler = std::function<void(const Address& destination, int error)>;

struct SocketOptions {
  Address address;  ///< Port 0 selects a free port. [::] also carries IPv4. Only a multicast address can be shared.
  uint32_t receive_buffer_size = 32 * kMiB;
  uint32_t send_buffer_size = 4 * kMiB;
  bool allows_fragmentation = false;
  uint32_t interface_index = 0;  ///< The scope of a link-local IPv6 address.
  bool reuses_port = false;      ///< SO_REUSEPORT.
  SendErrorHandler on_send_error;
};

struct ReceiveQueue {
  uint32_t size = 0;  ///< Includes the kernel's overhead.
  uint32_t drop_count =
      0;                  ///< Since the socket was opened. Overflows, but also wrong checksums and IPsec policy drops.
  uint32_t capacity = 0;  ///< In the units of `size`.
};

/// A bound, non-blocking UDP socket with GRO enabled. DatagramReader reads from it.
class UdpSocket {
 public:
  /// Throws Error if the address is in use or not local. `counters` must outlive the socket.
  UdpSocket(const SocketOptions& options, SocketCounters& counters);

  /// Sends with sendmmsg and GSO, and returns the number of leading batches consumed. The others met a full socket
  /// buffer, or wait for the interface under QueueRetryPolicy. A batch that fails for another reason is
  /// counted and consumed. Thread-safe unless the socket sends to groups.
  [[nodiscard]] size_t send_batches(std::span<const OutgoingBatch> batches);

  /// Joins the group that the socket is bound to, until it closes. `source` selects source-specific multicast.
  /// An `interface_index` of 0 leaves the choice to the routing table. Throws Error.
  void join_group(uint32_t interface_index, const std::optional<Address>& source);
  /// Lets group sockets bind the port of this socket, which a wildcard address otherwise prevents.
  void share_port_with_groups();
  /// Replaces the kernel's socket with one at `address`, under the same descriptor number. Throws Error.
  void rebind(const Address& address);
  /// Returns another socket with this one's address and its own send buffer. It receives nothing. Throws Error.
  std::unique_ptr<UdpSocket> open_send_only_socket();
  /// Selects the interface for datagrams sent to groups. Throws Error.
  void set_multicast_interface(uint32_t interface_index);

  SocketCounters& get_counters() { return counters_; }
  int get_descriptor() const { return descriptor_.get(); }
  const Address& get_local_address() const { return local_address_; }
  /// The size that the kernel granted, in the units of SocketOptions.
  uint32_t get_receive_buffer_size() const;
  /// Keeps the queued datagrams. The kernel drops new ones while those exceed `size`.
  void set_receive_buffer_size(uint32_t size);
  ReceiveQueue get_receive_queue() const;

 private:
  friend class DatagramReader;

  /// Makes one sendmmsg call, with either group or unicast batches, and returns its result.
  int send_leading_batches(std::span<const OutgoingBatch> batches);
  /// Each returns false if the batch was not consumed.
  bool handle_send_error(const OutgoingBatch& batch, int error);
  bool send_without_gso(const OutgoingBatch& batch);

  Descriptor descriptor_;
  Address local_address_;
  SocketCounters& counters_;
  SendErrorHandler on_send_error_;
  QueueRetryPolicy retry_policy_;
  uint32_t last_overflow_count_ = 0;
  TimePoint arrival_time_;  ///< Of the latest datagram that was read.
};

}  // namespace treecast
