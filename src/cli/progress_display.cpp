#include "cli/progress_display.h"

#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "cli/status_text.h"

namespace treecast {
namespace {

constexpr double kMinLineIntervalSeconds = 2;
constexpr double kMaxLineIntervalSeconds = 60;

constexpr char kEraseLine[] = "\r\x1b[K";
constexpr char kDisableWrapping[] = "\x1b[?7l";
constexpr char kEnableWrapping[] = "\x1b[?7h";

}  // namespace

ProgressDisplay::ProgressDisplay()
    : is_terminal_(isatty(STDERR_FILENO) == 1), next_line_time_s_(kMinLineIntervalSeconds) {}

ProgressDisplay::~ProgressDisplay() {
  if (is_terminal_) std::cerr << kEraseLine;
}

void ProgressDisplay::update(const SendStatus& status) {
  const std::string line = format_progress(status);
  if (is_terminal_) {
    std::cerr << kEraseLine + (kDisableWrapping + line) + kEnableWrapping;
  } else if (status.elapsed_s >= next_line_time_s_) {
    std::cerr << status.name + ": " + line + "\n";
    next_line_time_s_ =
        status.elapsed_s + std::clamp(status.elapsed_s / 10, kMinLineIntervalSeconds, kMaxLineIntervalSeconds);
  }
}

}  // namespace treecast
