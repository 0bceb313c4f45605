#include "runtime/stderr_writer.h"

#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <deque>
#include <string>
#include <thread>

namespace treecast {
namespace {

constexpr Duration kWriteTimeout = 1s;
constexpr size_t kMaxQueueLength = 16384;

/// Gives up after an error. Another process may have set O_NONBLOCK on the shared file description.
void write_to_stderr(std::string_view text) {
  while (!text.empty()) {
    pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
    poll(&request, 1, -1);
    const ssize_t size = write(STDERR_FILENO, text.data(), text.size());
    if (size < 0 && (errno == EINTR || errno == EAGAIN)) continue;
    if (size <= 0) return;
    text.remove_prefix(size);
  }
}

}  // namespace

struct StderrWriter::State {
  void write_queue() {
    pthread_setname_np(pthread_self(), "log");
    std::unique_lock lock(mutex);
    while (true) {
      condition.wait(lock, [this] { return is_stopped || !queue.empty(); });
      if (is_stopped) return;
      const std::string text = std::move(queue.front());
      write_deadline = TimePoint::clock::now() + kWriteTimeout;
      lock.unlock();
      write_to_stderr(text);
      lock.lock();
      write_deadline = kInfiniteFuture;
      queue.pop_front();
      condition.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable condition;
  std::deque<std::string> queue;  ///< Keeps its first element until that is written.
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

bool StderrWriter::enqueue_text(std::string_view text) {
  const std::lock_guard lock(state_->mutex);
  if (state_->queue.size() == kMaxQueueLength || TimePoint::clock::now() > state_->write_deadline) return false;
  if (!state_->thread.joinable()) state_->thread = std::thread([state = state_] { state->write_queue(); });
  state_->queue.emplace_back(text);
  state_->condition.notify_all();
  return true;
}

void StderrWriter::wait_until_written(Duration timeout) {
  std::unique_lock lock(state_->mutex);
  state_->condition.wait_for(lock, timeout, [this] { return state_->queue.empty(); });
}

}  // namespace treecast
