#pragma once

#include <pthread.h>

#include <thread>

#include "net/event_loop.h"

namespace treecast {

/// A thread that runs an event loop of its own.
class IoThread {
 public:
  /// `name` has at most 15 characters.
  explicit IoThread(const char* name)
      : thread_([this, name] {
          pthread_setname_np(pthread_self(), name);
          while (is_running_) loop_.run_once(kInfiniteFuture);
        }) {}
  /// The functions that were posted earlier still run.
  ~IoThread() {
    loop_.post([this] { is_running_ = false; });
  }

  /// Other threads may only post to it.
  EventLoop& get_loop() { return loop_; }

 private:
  EventLoop loop_;
  bool is_running_ = true;
  std::jthread thread_;
};

}  // namespace treecast
