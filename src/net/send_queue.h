#pragma once

#include <memory>
#include <vector>

#include "net/udp_socket.h"

namespace treecast {

/// Collects the datagrams of one loop turn for sendmmsg, in order. Data may fill only a part of the queue, and none
/// while the socket buffer is full, so control messages find room and wait behind few batches.
///
/// The caller fills a returned buffer before its next call. An empty buffer means that nothing was queued.
class SendQueue {
 public:
  explicit SendQueue(UdpSocket& socket);

  /// Queues `size` bytes, to be cut into datagrams of `segment_size` bytes, within the limits of a GSO batch.
  [[nodiscard]] MutableByteView allocate_data(const SendOptions& options, uint32_t size, uint32_t segment_size);
  /// Queues one control message.
  [[nodiscard]] MutableByteView allocate_message(const SendOptions& options, uint32_t size);
  /// Returns false if datagrams remain queued because the socket buffer is full.
  bool flush();

 private:
  bool has_capacity(uint32_t size, size_t byte_limit, size_t batch_limit) const;
  MutableByteView append_batch(const SendOptions& options, uint32_t size, uint32_t segment_size);

  UdpSocket& socket_;
  std::unique_ptr<uint8_t[]> arena_;
  size_t used_size_ = 0;
  std::vector<iovec> buffers_;
  std::vector<OutgoingBatch> batches_;
  size_t sent_count_ = 0;
  bool is_blocked_ = false;
};

}  // namespace treecast
