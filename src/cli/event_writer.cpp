#include "cli/event_writer.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <cstring>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "base/time.h"
#include "runtime/input_file.h"
#include "runtime/log.h"

namespace treecast {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kStopTimeout = 1s;
constexpr size_t kMaxQueueLength = 1'000'000;
constexpr int kOpenFlags = O_WRONLY | O_APPEND | O_CLOEXEC;

/// Returns -1 for a FIFO that has no reader yet.
int open_events_file(const std::filesystem::path& path) {
  const int descriptor = path == "-" ? fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0)
                                     : open(path.c_str(), kOpenFlags | O_CREAT | O_NONBLOCK, 0666);
  const int error_number = errno;
  if (descriptor >= 0 || (error_number == ENXIO && is_fifo(path))) return descriptor;
  throw_option_path_error("cannot write --events " + path.string(), error_number);
}

}  // namespace

struct EventWriter::State {
  ~State() {
    if (descriptor >= 0) close(descriptor);
  }

  /// Writes the rest of `line`. Returns zero or an error number.
  int write_line(std::string_view line) {
    if (descriptor < 0) descriptor = open(path.c_str(), kOpenFlags);
    if (descriptor < 0) return errno;
    while (written_size < line.size()) {
      const ssize_t size = write(descriptor, line.data() + written_size, line.size() - written_size);
      if (size < 0 && errno != EINTR && errno != EAGAIN) return errno;
      pollfd request{.fd = descriptor, .events = POLLOUT};
      if (size < 0) poll(&request, 1, -1);
      if (size > 0) written_size += size;
    }
    written_size = 0;
    return 0;
  }

  /// Otherwise the next writer of the file would continue the incomplete line.
  void remove_incomplete_line() {
    struct stat status {};
    if (written_size == 0 || fstat(descriptor, &status) != 0 || lseek(descriptor, 0, SEEK_CUR) != status.st_size)
      return;
    const off_t line_offset = status.st_size - static_cast<off_t>(written_size);
    if (ftruncate(descriptor, line_offset) == 0 && lseek(descriptor, line_offset, SEEK_SET) >= 0) written_size = 0;
  }

  void write_queue() {
    pthread_setname_np(pthread_self(), "events");
    std::unique_lock lock(mutex);
    for (int previous_error = 0;;) {
      condition.wait(lock, [this] { return is_stopped || !queue.empty(); });
      if (is_stopped) return;
      const std::string line = queue.front();
      const bool is_last_attempt = is_finishing;
      lock.unlock();
      const int error_number = write_line(line);
      if (error_number != 0) remove_incomplete_line();
      lock.lock();
      if (is_stopped) return;
      if (std::exchange(previous_error, error_number) == 0 && error_number != 0)
        write_log(LogSeverity::kError, fmt::format("cannot write --events: {}", std::strerror(error_number)));
      if (error_number == 0) queue.pop_front();
      is_stopped = error_number != 0 && is_last_attempt;
      condition.notify_all();
      if (error_number != 0) condition.wait_for(lock, kRetryInterval, [this] { return is_finishing || is_stopped; });
    }
  }

  std::filesystem::path path;
  int descriptor = -1;
  size_t written_size = 0;  ///< Of the first line.

  std::mutex mutex;  ///< Guards the members below.
  std::condition_variable condition;
  std::deque<std::string> queue;
  uint64_t dropped_count = 0;
  bool is_finishing = false;
  bool is_stopped = false;
};

EventWriter::EventWriter(const std::filesystem::path& path) : state_(std::make_shared<State>()) {
  state_->path = path;
  state_->descriptor = open_events_file(path);
  // The empty line opens the FIFO, so that its reader sees the end of a run without events.
  if (state_->descriptor < 0) state_->queue.emplace_back();
  std::thread([state = state_] { state->write_queue(); }).detach();
}

EventWriter::~EventWriter() {
  const std::lock_guard lock(state_->mutex);
  state_->is_stopped = true;
  state_->condition.notify_all();
}

void EventWriter::enqueue_line(std::string line) {
  const std::lock_guard lock(state_->mutex);
  if (state_->queue.size() < kMaxQueueLength) {
    state_->queue.push_back(std::move(line));
  } else {
    ++state_->dropped_count;
  }
  state_->condition.notify_all();
}

void EventWriter::finish_writing(const std::function<bool()>& is_stopped) {
  std::unique_lock lock(state_->mutex);
  state_->is_finishing = true;
  state_->condition.notify_all();
  const auto is_finished = [this] { return state_->queue.empty() || state_->is_stopped; };
  while (!is_stopped() && !state_->condition.wait_for(lock, kRetryInterval, is_finished)) continue;
  state_->condition.wait_for(lock, kStopTimeout, is_finished);
  const uint64_t count = state_->dropped_count + std::ranges::count_if(state_->queue, std::not_fn(std::ranges::empty));
  if (count > 0) write_log(LogSeverity::kError, fmt::format("events that were not written to --events: {}", count));
}

}  // namespace treecast
