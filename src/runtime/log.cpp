#include "runtime/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <mutex>

#include "runtime/node/interval_timer.h"
#include "runtime/stderr_writer.h"

namespace treecast {
namespace {

/// Drops lines, and later reports their number, when stderr does not keep up.
class StderrSink final : public spdlog::sinks::base_sink<std::mutex> {
  static constexpr Duration kMaxWaitPerSecond = 20ms;

  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t lines;
    const uint64_t dropped_count = writer_.take_dropped_count();
    if (dropped_count > 0) {
      const std::string text = fmt::format("dropped {} log lines because stderr was blocked", dropped_count);
      formatter_->format({message.logger_name, spdlog::level::warn, text}, lines);
    }
    formatter_->format(message, lines);
    writer_.enqueue_text({lines.data(), lines.size()}, dropped_count + 1);
    flush_();
  }

  /// The wait keeps the lines in order with other output, and ahead of a crash.
  void flush_() override {
    const TimePoint start_time = TimePoint::clock::now();
    if (wait_reset_timer_.restart_if_due(start_time)) remaining_wait_ = kMaxWaitPerSecond;
    writer_.wait_until_written(remaining_wait_);
    remaining_wait_ -= TimePoint::clock::now() - start_time;
  }

  StderrWriter writer_;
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
