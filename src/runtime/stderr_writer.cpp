#include "runtime/stderr_writer.h"

#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <deque>
#include <string>
#include <thread>
#include <utility>

namespace treecast {
namespace {

constexpr Duration kWriteTimeout = 1s;
constexpr size_t kMaxQueueLength = 16384;

/// Returns false after an error, or if no byte is accepted within kWriteTimeout. Another process may have set
/// O_NONBLOCK.
bool write_to_stderr(std::string_view text) {
  for (int timeout_ms = kWriteTimeout / 1ms; !text.empty(); timeout_ms = -1) {
    pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
    if (poll(&request, 1, timeout_ms) == 0) return false;
    const ssize_t size = write(STDERR_FILENO, text.data(), text.size());
    if (size < 0 && (errno == EINTR || errno == EAGAIN)) continue;
    if (size <= 0) return false;
    text.remove_prefix(size);
  }
  return true;
}

}  // namespace

struct StderrWriter::State {
  void write_queue() {
    pthread_setname_np(pthread_self(), "log");
    std::unique_lock lock(mutex);
    while (true) {
      condition.wait(lock, [this] { return is_stopped || !queue.empty(); });
      if (is_stopped) return;
      const auto [text, line_count] = std::move(queue.front());
      write_deadline = TimePoint::clock::now() + kWriteTimeout;
      lock.unlock();
      const bool is_written = write_to_stderr(text);
      lock.lock();
      if (!is_written) dropped_count += line_count;
      write_deadline = kInfiniteFuture;
      queue.pop_front();
      condition.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable condition;
  /// Texts and their line counts. The first remains until it is written.
  std::deque<std::pair<std::string, uint64_t>> queue;
  uint64_t dropped_count = 0;
  TimePoint write_deadline = kInfiniteFuture;
  bool is_stopped = false;
  std::thread thread;  ///< Starts with the first text.
};

StderrWriter::StderrWriter() : state_(std::make_shared<State>()) {}

StderrWriter::~StderrWriter() {
  if (!state_->thread.joinable()) return;
  wait_until_written(kWriteTimeout);
  std::unique_lock lock(state_->mutex);
  state_->is_stopped = true;
  const bool is_blocked = !state_->queue.empty();
  lock.unlock();
  state_->condition.notify_all();
  is_blocked ? state_->thread.detach() : state_->thread.join();
}

void StderrWriter::enqueue_text(std::string_view text, uint64_t line_count) {
  const std::lock_guard lock(state_->mutex);
  if (state_->queue.size() == kMaxQueueLength || TimePoint::clock::now() > state_->write_deadline) {
    state_->dropped_count += line_count;
    return;
  }
  if (!state_->thread.joinable()) state_->thread = std::thread([state = state_] { state->write_queue(); });
  state_->queue.emplace_back(text, line_count);
  state_->condition.notify_all();
}

uint64_t StderrWriter::take_dropped_count() {
  const std::lock_guard lock(state_->mutex);
  return std::exchange(state_->dropped_count, 0);
}

void StderrWriter::wait_until_written(Duration timeout) {
  std::unique_lock lock(state_->mutex);
  state_->condition.wait_for(lock, timeout, [this] { return state_->queue.empty(); });
}

}  // namespace treecast
