#pragma once

#include <algorithm>
#include <utility>

#include "base/buffer_pool.h"
#include "base/check.h"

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
      current = {current.transfer_tag, allocate_transfer_buffer()};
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
  /// Frees the buffers whose bytes nobody keeps. Requires an empty batch, and invalidates reserved bytes.
  void release_unused_buffers() {
    TREECAST_CHECK(batch_size_ == 0);
    for (TransferBuffer& entry : buffers_) {
      if (entry.buffer.owner.use_count() == 1) entry = {entry.transfer_tag};
    }
    if (std::ranges::none_of(buffers_, [](const TransferBuffer& entry) { return entry.buffer.owner != nullptr; }))
      allocated_size_ = 0;
  }

 private:
  /// A chunk that spans two buffers is copied for hashing, and the end of a buffer may stay unused.
  static constexpr size_t kBufferSize = kMiB;
  /// A huge page saves 0.15 ms of TLB misses each time that it is filled, but its first fault can take 15 ms in a
  /// virtual machine. A flow of data therefore earns one for each kSizePerHugePage bytes (journal/cpu-per-byte.md).
  static constexpr uint64_t kSizePerHugePage = 256 * kMiB;
  static constexpr uint64_t kMaxHugePageCount = 32;

  struct TransferBuffer {
    uint32_t transfer_tag = 0;
    Buffer buffer;
    size_t used_size = 0;

    bool has_room(size_t size) const { return used_size + size <= buffer.bytes.size(); }
  };

  Buffer allocate_transfer_buffer() {
    std::erase_if(huge_buffers_, [](const std::weak_ptr<void>& owner) { return owner.expired(); });
    const bool is_huge = huge_buffers_.size() < std::min(allocated_size_ / kSizePerHugePage, kMaxHugePageCount);
    Buffer buffer = allocate_buffer(is_huge ? kHugePageSize : kBufferSize);
    if (is_huge) huge_buffers_.emplace_back(buffer.owner);
    allocated_size_ += buffer.bytes.size();
    return buffer;
  }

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
  uint64_t allocated_size_ = 0;            ///< Since no buffer was in use.
  std::vector<std::weak_ptr<void>> huge_buffers_;
};

}  // namespace treecast
