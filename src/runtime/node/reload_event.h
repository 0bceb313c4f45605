#pragma once

#include <sys/eventfd.h>

#include "net/descriptor.h"
#include "net/event_loop.h"

namespace treecast {

/// A request that a signal handler or another thread can make any number of times.
class ReloadEvent {
 public:
  /// Async-signal-safe.
  void trigger() const { eventfd_write(descriptor_.get(), 1); }
  /// Calls `callback` on `loop` once for all triggers since its previous call, until unwatch().
  void watch(EventLoop& loop, const std::function<void()>& callback) const {
    loop.watch_descriptor(descriptor_.get(), [this, callback] {
      if (eventfd_t count = 0; eventfd_read(descriptor_.get(), &count) == 0) callback();
    });
  }
  void unwatch(EventLoop& loop) const { loop.unwatch_descriptor(descriptor_.get()); }

 private:
  Descriptor descriptor_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"};
};

}  // namespace treecast
