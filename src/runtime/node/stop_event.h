#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "net/descriptor.h"

namespace treecast {

/// A flag that a signal handler or another thread can set, and that poll and epoll can wait for.
class StopEvent {
 public:
  /// Async-signal-safe.
  void set() {
    is_set_ = true;
    eventfd_write(descriptor_.get(), 1);
  }
  bool is_set() const { return is_set_; }
  /// Readable once the flag is set.
  int get_descriptor() const { return descriptor_.get(); }

 private:
  std::atomic<bool> is_set_ = false;
  Descriptor descriptor_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"};
};

}  // namespace treecast
