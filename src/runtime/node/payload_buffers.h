#pragma once

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/payload.h"

namespace treecast {

/// The memory that data packets are opened into, back to back, and that a replica then keeps. Each transfer has its own
/// buffer, because a slow transfer's few bytes would otherwise keep a fast one's memory alive.
class PayloadBuffers {
 public:
  /// Whether `size` further bytes fit behind the batch.
  bool has_room(size_t size) const { return buffers_[0].has_room(size); }
  /// Returns the memory for a packet of at most 64 KiB. Requires has_room(`size`) or an empty batch.
  MutableByteView reserve_bytes(size_t size) {
    TransferBuffer& current = buffers_[0];
    if (!current.has_room(size)) {
      TREECAST_CHECK(batch_size_ == 0 && size <= kBufferSize);
      current = {current.transfer_tag, allocate_buffer(kBufferSize)};
    }
    return current.buffer.bytes.subspan(current.used_size, size);
  }
  /// Appends the reserved bytes to the batch. Only an empty batch may change its `transfer_tag`.
  void commit_bytes(size_t size, uint32_t transfer_tag) {
    if (buffers_[0].transfer_tag != transfer_tag) move_reserved_bytes(size, transfer_tag);
    buffers_[0].used_size += size;
    batch_size_ += size;
  }
  size_t get_batch_size() const { return batch_size_; }
  /// Starts a new batch. Reserved bytes stay valid.
  SharedBytes take_batch() {
    const size_t end = buffers_[0].used_size;
    return buffers_[0].buffer.share({end - std::exchange(batch_size_, 0), end});
  }

 private:
  /// A chunk that spans two buffers is copied for hashing, and the end of a buffer may stay unused.
  static constexpr size_t kBufferSize = kMiB;

  struct TransferBuffer {
    uint32_t transfer_tag = 0;
    Buffer buffer;
    size_t used_size = 0;

    bool has_room(size_t size) const { return used_size + size <= buffer.bytes.size(); }
  };

  void move_reserved_bytes(size_t size, uint32_t transfer_tag) {
    TREECAST_CHECK(batch_size_ == 0);
    const ByteView bytes = reserve_bytes(size);
    const auto entry =
        std::ranges::find(buffers_.begin(), buffers_.end() - 1, transfer_tag, &TransferBuffer::transfer_tag);
    if (entry->transfer_tag != transfer_tag) *entry = {transfer_tag};
    std::rotate(buffers_.begin(), entry, entry + 1);
    std::copy_n(bytes.data(), size, reserve_bytes(size).data());
  }

  std::array<TransferBuffer, 4> buffers_;  ///< The most recently used first.
  size_t batch_size_ = 0;                  ///< The batch ends at the used size of buffers_[0].
};

}  // namespace treecast
