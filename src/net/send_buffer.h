#pragma once

#include <memory>
#include <vector>

#include "net/udp_socket.h"

namespace treecast {

/// Datagrams that wait for sendmmsg, in order, and their memory.
class SendBuffer {
 public:
  static constexpr size_t kMaxSize = 512 * kKiB;
  static constexpr size_t kMaxBatchCount = 1024;

  SendBuffer();

  bool empty() const { return batches_.empty(); }
  bool has_capacity(uint32_t size, size_t byte_limit = kMaxSize, size_t batch_limit = kMaxBatchCount) const {
    return used_size_ + size <= byte_limit && batches_.size() < batch_limit;
  }
  /// Requires has_capacity(). If `may_extend`, the datagrams join the previous GSO batch where they fit.
  MutableByteView append_batch(const SendOptions& options, uint32_t size, uint32_t segment_size, bool may_extend);
  /// Returns false if datagrams remain because the socket buffer is full.
  bool send_batches(UdpSocket& socket);

 private:
  bool can_extend_last_batch(const SendOptions& options, uint32_t size, uint32_t segment_size) const;

  std::unique_ptr<uint8_t[]> arena_;
  size_t used_size_ = 0;
  std::vector<iovec> buffers_;
  std::vector<OutgoingBatch> batches_;
  size_t sent_count_ = 0;
};

}  // namespace treecast
