#include "net/send_buffer.h"

namespace treecast {

SendBuffer::SendBuffer() : arena_(std::make_unique_for_overwrite<uint8_t[]>(kMaxSize)) {
  buffers_.reserve(kMaxBatchCount);  // batches_ points into this vector.
}

MutableByteView SendBuffer::append_batch(const SendOptions& options, uint32_t size, uint32_t segment_size,
                                         bool may_extend) {
  const MutableByteView buffer(arena_.get() + used_size_, size);
  used_size_ += size;
  if (may_extend && can_extend_last_batch(options, size, segment_size)) {
    buffers_.back().iov_len += size;
  } else {
    buffers_.push_back({buffer.data(), buffer.size()});
    batches_.push_back({options, {&buffers_.back(), 1}, segment_size});
  }
  return buffer;
}

bool SendBuffer::can_extend_last_batch(const SendOptions& options, uint32_t size, uint32_t segment_size) const {
  if (empty() || batches_.back().options != options || batches_.back().segment_size != segment_size) return false;
  const size_t last_size = buffers_.back().iov_len;
  return last_size % segment_size == 0 && last_size + size <= std::min(kMaxBatchSize, segment_size * kMaxSegmentCount);
}

bool SendBuffer::send_batches(UdpSocket& socket) {
  sent_count_ += socket.send_batches(std::span(batches_).subspan(sent_count_));
  if (sent_count_ < batches_.size()) return false;
  batches_.clear();
  buffers_.clear();
  used_size_ = sent_count_ = 0;
  return true;
}

}  // namespace treecast
