#include "net/send_queue.h"

#include <utility>

#include "base/check.h"
#include "net/route.h"
#include "net/usable_cores.h"

namespace treecast {
namespace {

// Two full batches of data stay in the L2 cache between sealing and the kernel's copy.
constexpr size_t kDataByteLimit = 128 * kKiB;
constexpr size_t kDataBatchLimit = 64;

constexpr Duration kMeasurementPeriod = 50ms;
/// The shares of a period in system calls at which the thread starts and ends.
constexpr double kThreadStartShare = 0.3;
constexpr double kThreadEndShare = 0.15;
constexpr int kMinCoreCount = 4;

}  // namespace

MutableByteView SendQueue::allocate_data(const SendOptions& options, uint32_t size, uint32_t segment_size) {
  TREECAST_CHECK(size <= kMaxBatchSize && size <= uint64_t{segment_size} * kMaxSegmentCount);
  const bool needs_flush = is_blocked_ || !buffer_->has_capacity(size, kDataByteLimit, kDataBatchLimit);
  if (needs_flush && !flush()) return {};
  // A shaper that drops a part of a GSO batch reports success, which would defeat the retries of group data.
  return buffer_->append_batch(options, size, segment_size, /*may_extend=*/!is_multicast_address(options.destination));
}

MutableByteView SendQueue::allocate_message(const SendOptions& options, uint32_t size) {
  if (!buffer_->has_capacity(size)) flush();
  if (buffer_->has_capacity(size)) return buffer_->append_batch(options, size, size, /*may_extend=*/false);
  ++socket_.get_counters().send_queue_drops;
  return {};
}

bool SendQueue::flush() {
  if (buffer_->empty()) return true;
  const TimePoint now = TimePoint::clock::now();
  if (now - period_start_time_ >= kMeasurementPeriod) update_thread_use(now);
  is_blocked_ = thread_ ? !thread_->try_submit(buffer_) : !buffer_->send_batches(socket_);
  if (!is_blocked_) busy_time_ += TimePoint::clock::now() - now;
  return !is_blocked_;
}

void SendQueue::flush_and_wait() {
  if (thread_) thread_->wait_until_idle();
  flush();
  if (thread_) thread_->wait_until_idle();
}

void SendQueue::update_thread_use(TimePoint now) {
  const Duration period = now - std::exchange(period_start_time_, now);
  const Duration busy_time = std::exchange(busy_time_, {}) + (thread_ ? thread_->take_busy_time() : 0s);
  if (!thread_ && busy_time > period * kThreadStartShare && count_usable_cores() >= kMinCoreCount) {
    thread_ = std::make_unique<SendThread>(socket_);
  } else if (thread_ && busy_time < period * kThreadEndShare && thread_->is_idle()) {
    thread_.reset();
  }
}

}  // namespace treecast
