#include "net/send_thread.h"

#include <utility>

namespace treecast {
namespace {

/// 4 MiB of data, which last several kBlockedRetryInterval at 25 Gbit/s.
constexpr size_t kMaxPendingBufferCount = 32;
constexpr Duration kIdleTimeout = 100ms;

}  // namespace

SendThread::SendThread(UdpSocket& socket) : socket_(socket), thread_(std::bind_front(&SendThread::run_thread, this)) {}

bool SendThread::try_submit(std::unique_ptr<SendBuffer>& buffer) {
  std::unique_lock lock(mutex_);
  if (pending_buffers_.size() == kMaxPendingBufferCount) return false;
  if (free_buffers_.empty()) free_buffers_.push_back(std::make_unique<SendBuffer>());
  pending_buffers_.push_back(std::exchange(buffer, std::move(free_buffers_.back())));
  free_buffers_.pop_back();
  lock.unlock();
  condition_.notify_all();
  return true;
}

bool SendThread::is_idle() {
  const std::lock_guard lock(mutex_);
  return pending_buffers_.empty();
}

void SendThread::wait_until_idle() {
  const TimePoint deadline = TimePoint::clock::now() + kIdleTimeout;
  while (!is_idle() && TimePoint::clock::now() < deadline) std::this_thread::sleep_for(kBlockedRetryInterval);
}

Duration SendThread::take_busy_time() {
  const std::lock_guard lock(mutex_);
  return std::exchange(busy_time_, {});
}

void SendThread::run_thread(const std::stop_token& token) {
  pthread_setname_np(pthread_self(), "send");
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, token, [this] { return !pending_buffers_.empty(); }) && !token.stop_requested()) {
    SendBuffer& buffer = *pending_buffers_.front();
    lock.unlock();
    const TimePoint start_time = TimePoint::clock::now();
    const bool is_sent = buffer.send_batches(socket_);
    const Duration elapsed = TimePoint::clock::now() - start_time;
    if (!is_sent) std::this_thread::sleep_for(kBlockedRetryInterval);
    lock.lock();
    if (!is_sent) continue;
    busy_time_ += elapsed;
    free_buffers_.push_back(std::move(pending_buffers_.front()));
    pending_buffers_.pop_front();
  }
}

}  // namespace treecast
