#include "runtime/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <unistd.h>

namespace treecast {
namespace {

/// Not in spdlog's registry, which belongs to the application.
spdlog::logger& get_logger() {
  static spdlog::logger logger = [] {
    spdlog::logger created("treecast", std::make_shared<spdlog::sinks::stderr_sink_mt>());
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
