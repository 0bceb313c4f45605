#pragma once

#include <pthread.h>

#include <thread>

#include "net/event_loop.h"
#include "net/wakeup_coalescer.h"

namespace treecast {

/// A thread that runs an event loop of its own. While its traffic is dense, it sleeps between turns, so that several
/// records share a wake-up.
class IoThread {
 public:
  /// `name` has at most 15 characters.
  explicit IoThread(const char* name)
      : thread_([this, name] {
          pthread_setname_np(pthread_self(), name);
          run_turns();
        }) {}
  /// The functions that were posted earlier still run.
  ~IoThread() {
    loop_.post([this] { is_running_ = false; });
  }

  /// Other threads may only post to it.
  EventLoop& get_loop() { return loop_; }
  /// Call it on this thread, for the bytes that it has sent or received.
  void add_transferred_size(uint64_t size) { transferred_size_ += size; }

 private:
  /// A batch is smaller than a connection's send queue.
  static constexpr RecordCoalescer::Limits kLimits{4ms, 1536 * kKiB};

  void run_turns() {
    RecordCoalescer coalescer;
    for (TimePoint wake_time = kInfinitePast; is_running_;) {
      const TimePoint start_time = std::max(TimePoint::clock::now(), wake_time);
      loop_.run_once_after(wake_time, kInfiniteFuture);
      coalescer.record_turn(transferred_size_, TimePoint::clock::now());
      wake_time = start_time + coalescer.compute_delay(kLimits);
    }
  }

  uint64_t transferred_size_ = 0;
  EventLoop loop_;
  bool is_running_ = true;
  std::jthread thread_;
};

}  // namespace treecast
