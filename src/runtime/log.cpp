#include "runtime/log.h"

#include <poll.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <climits>
#include <mutex>

#include "runtime/node/interval_timer.h"

namespace treecast {
namespace {

/// Drops lines, and later reports their number, when the reader of stderr does not keep up. It polls instead of setting
/// O_NONBLOCK, which would affect every process that shares the pipe, socket or terminal.
class StderrSink final : public spdlog::sinks::base_sink<std::mutex> {
  static constexpr Duration kMaxWaitPerSecond = 20ms;

  void sink_it_(const spdlog::details::log_msg& message) override {
    if (wait_reset_timer_.restart_if_due(TimePoint::clock::now())) remaining_wait_ = kMaxWaitPerSecond;
    if (dropped_count_ > 0 && write_pending_text()) {
      const std::string text = fmt::format("dropped {} log lines because stderr was blocked", dropped_count_);
      format_pending_text({message.logger_name, spdlog::level::warn, text});
      dropped_count_ = 0;
    }
    if (!write_pending_text()) {
      ++dropped_count_;
      return;
    }
    format_pending_text(message);
    write_pending_text();
  }

  void flush_() override { write_pending_text(); }

  void format_pending_text(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    pending_text_.assign(line.data(), line.size());
  }

  /// Returns true if nothing remains. After POLLOUT, a pipe accepts PIPE_BUF bytes without blocking.
  bool write_pending_text() {
    while (!pending_text_.empty() && wait_until_writable()) {
      const ssize_t size = write(STDERR_FILENO, pending_text_.data(), std::min<size_t>(pending_text_.size(), PIPE_BUF));
      if (size <= 0) break;
      pending_text_.erase(0, size);
    }
    return pending_text_.empty();
  }

  bool wait_until_writable() {
    pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
    const TimePoint start_time = TimePoint::clock::now();
    poll(&request, 1, static_cast<int>(std::max(remaining_wait_, Duration::zero()) / 1ms));
    remaining_wait_ -= TimePoint::clock::now() - start_time;
    return request.revents == POLLOUT;
  }

  std::string pending_text_;  ///< The unwritten end of one line.
  uint64_t dropped_count_ = 0;
  IntervalTimer wait_reset_timer_{1s};
  Duration remaining_wait_{};
};

/// Not in spdlog's registry, which belongs to the application.
spdlog::logger& get_logger() {
  static spdlog::logger logger = [] {
    spdlog::logger created("treecast", std::make_shared<StderrSink>());
    // On a terminal, a log line replaces an unfinished line, such as a progress display.
    const std::string prefix = isatty(STDERR_FILENO) == 1 ? "\r\x1b[K" : "";
    created.set_pattern(prefix + "%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
    return created;
  }();
  return logger;
}

/// Indexed by LogSeverity.
constexpr std::array kSpdlogLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err,
                                   spdlog::level::off};

}  // namespace

void set_log_threshold(LogSeverity threshold) {
  get_logger().set_level(kSpdlogLevels.at(static_cast<size_t>(threshold)));
}

std::string escape_text(std::string_view text) {
  // Quotes and backslashes bypass fmt's debug format, so that escaping an escaped text changes nothing.
  std::string escaped;
  while (true) {
    const size_t end = text.find_first_of("\"\\");
    const std::string quoted = fmt::format("{:?}", text.substr(0, end));
    escaped.append(quoted, 1, quoted.size() - 2);
    if (end == std::string_view::npos) return escaped;
    escaped += text[end];
    text.remove_prefix(end + 1);
  }
}

void write_log(LogSeverity level, std::string_view text) {
  const spdlog::level::level_enum spdlog_level = kSpdlogLevels.at(static_cast<size_t>(level));
  if (get_logger().should_log(spdlog_level)) get_logger().log(spdlog_level, escape_text(text));
}

}  // namespace treecast
