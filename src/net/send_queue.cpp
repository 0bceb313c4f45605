#include "net/send_queue.h"

#include "base/check.h"

namespace treecast {
namespace {

// Two full batches of data stay in the L2 cache between sealing and the kernel's copy.
constexpr size_t kDataByteLimit = 128 * kKiB;
constexpr size_t kDataBatchLimit = 64;
constexpr size_t kTotalByteLimit = 512 * kKiB;
constexpr size_t kTotalBatchLimit = 1024;

}  // namespace

SendQueue::SendQueue(UdpSocket& socket)
    : socket_(socket), arena_(std::make_unique_for_overwrite<uint8_t[]>(kTotalByteLimit)) {
  buffers_.reserve(kTotalBatchLimit);  // batches_ points into this vector.
}

MutableByteView SendQueue::allocate_data(const SendOptions& options, uint32_t size, uint32_t segment_size) {
  TREECAST_CHECK(size <= kMaxBatchSize && size <= uint64_t{segment_size} * kMaxSegmentCount);
  const bool needs_flush = is_blocked_ || !has_capacity(size, kDataByteLimit, kDataBatchLimit);
  if (needs_flush && !flush()) return {};
  return append_batch(options, size, segment_size);
}

MutableByteView SendQueue::allocate_message(const SendOptions& options, uint32_t size) {
  if (!has_capacity(size, kTotalByteLimit, kTotalBatchLimit)) flush();
  if (has_capacity(size, kTotalByteLimit, kTotalBatchLimit)) return append_batch(options, size, size);
  ++socket_.get_counters().send_queue_drops;
  return {};
}

bool SendQueue::flush() {
  sent_count_ += socket_.send_batches(std::span(batches_).subspan(sent_count_));
  is_blocked_ = sent_count_ < batches_.size();
  if (is_blocked_) return false;
  batches_.clear();
  buffers_.clear();
  used_size_ = sent_count_ = 0;
  return true;
}

bool SendQueue::has_capacity(uint32_t size, size_t byte_limit, size_t batch_limit) const {
  return used_size_ + size <= byte_limit && batches_.size() < batch_limit;
}

MutableByteView SendQueue::append_batch(const SendOptions& options, uint32_t size, uint32_t segment_size) {
  const MutableByteView buffer(arena_.get() + used_size_, size);
  used_size_ += size;
  buffers_.push_back({buffer.data(), buffer.size()});
  batches_.push_back({options, {&buffers_.back(), 1}, segment_size});
  return buffer;
}

}  // namespace treecast
