#pragma once

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace treecast {

/// Tells a SIGHUP that asks for a reload from one that also kills the producer on stdin. That producer's end of file
/// must not become the end of the stream. Construct it before a handler for SIGHUP is installed.
class HangUpDetector {
 public:
  HangUpDetector(bool is_stream, bool reads_stdin) {
    struct sigaction action {};
    sigaction(SIGHUP, nullptr, &action);
    if (!is_stream) return;
    if (reads_stdin) descriptors_.front().fd = STDIN_FILENO;
    // Under `nohup`, the producer may survive the terminal.
    if (action.sa_handler != SIG_IGN) descriptors_.back().fd = open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  }
  HangUpDetector(const HangUpDetector&) = delete;
  HangUpDetector& operator=(const HangUpDetector&) = delete;
  ~HangUpDetector() { close(descriptors_.back().fd); }

  /// True if stdin or the controlling terminal hangs up within 50 ms. Async-signal-safe.
  bool has_lost_input() const {
    auto descriptors = descriptors_;
    return (descriptors.front().fd >= 0 || descriptors.back().fd >= 0) &&
           poll(descriptors.data(), descriptors.size(), 50) > 0;
  }

 private:
  /// poll(2) ignores negative descriptors, and reports POLLHUP without being asked.
  std::array<pollfd, 2> descriptors_{{{.fd = -1}, {.fd = -1}}};
};

}  // namespace treecast
