#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "net/send_buffer.h"

namespace treecast {

/// A timer instead of EPOLLOUT, because no event announces the end of ENOBUFS.
constexpr Duration kBlockedRetryInterval = 250us;

/// Makes the system calls of a SendQueue on another core, in order. No other thread may send through the socket
/// unless is_idle().
class SendThread {
 public:
  explicit SendThread(UdpSocket& socket);

  /// Takes `buffer` and replaces it with an empty one, or returns false if too many are waiting.
  bool try_submit(std::unique_ptr<SendBuffer>& buffer);
  bool is_idle();
  /// Gives up after a short timeout, because a socket can stay blocked.
  void wait_until_idle();
  /// Returns the time spent in system calls since the previous call.
  Duration take_busy_time();

 private:
  void run_thread(const std::stop_token& token);

  UdpSocket& socket_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<std::unique_ptr<SendBuffer>> pending_buffers_;  ///< The first is being sent.
  std::vector<std::unique_ptr<SendBuffer>> free_buffers_;
  Duration busy_time_{};
  std::jthread thread_;
};

}  // namespace treecast
