#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "net/descriptor.h"
#include "net/event_loop.h"

namespace treecast {

/// Whether a SIGHUP may have been a hang-up, which also kills a piped producer, and not a request to reload.
enum class HangUp : uint8_t { kNone, kUndecided, kSuspected };

/// A request that a signal handler or another thread can make any number of times.
class ReloadEvent {
 public:
  /// Async-signal-safe.
  void trigger() const { eventfd_write(descriptor_.get(), 1); }
  /// Like trigger(), for a SIGHUP.
  void trigger_by_signal() {
    ++signal_count_;
    trigger();
  }
  uint32_t get_signal_count() const { return signal_count_; }
  /// Records that a reload has answered the first `signal_count` signals. These two functions run on the event loop.
  void decide_signals(uint32_t signal_count, TimePoint suspicion_end_time) const {
    if (decided_signal_count_ != signal_count) suspicion_end_time_ = suspicion_end_time;
    decided_signal_count_ = signal_count;
  }
  HangUp get_hang_up(TimePoint now) const {
    if (signal_count_ != decided_signal_count_) return HangUp::kUndecided;
    return now < suspicion_end_time_ ? HangUp::kSuspected : HangUp::kNone;
  }
  /// Calls `callback` on `loop` once for all triggers since its previous call, until unwatch().
  void watch(EventLoop& loop, const std::function<void()>& callback) const {
    loop.watch_descriptor(descriptor_.get(), [this, callback] {
      if (eventfd_t count = 0; eventfd_read(descriptor_.get(), &count) == 0) callback();
    });
  }
  void unwatch(EventLoop& loop) const { loop.unwatch_descriptor(descriptor_.get()); }

 private:
  std::atomic<uint32_t> signal_count_ = 0;
  mutable uint32_t decided_signal_count_ = 0;
  mutable TimePoint suspicion_end_time_ = kInfinitePast;
  Descriptor descriptor_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"};
};

}  // namespace treecast
