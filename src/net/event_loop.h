#pragma once

#include <functional>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "base/time.h"
#include "net/descriptor.h"

namespace treecast {

/// An epoll loop. The owner drives it: `while (!is_done) loop.run_once(poll_everything(now));`.
/// Only post() is thread-safe.
class EventLoop {
 public:
  EventLoop();

  /// Calls `on_readable` in every run_once() in which `descriptor` is readable (level-triggered).
  void watch_descriptor(int descriptor, std::function<void()> on_readable);
  /// Changes the conditions under which a watched descriptor's callback runs. An error satisfies both.
  void set_descriptor_interest(int descriptor, bool is_reading, bool is_writing);
  /// Call before closing the descriptor. Safe inside any callback.
  void unwatch_descriptor(int descriptor);
  /// Wakes the loop, which runs the posted functions in order.
  void post(std::function<void()> function);
  /// Sleeps until a descriptor is readable, a function is posted, a signal arrives or `deadline` passes (to about
  /// 50 us), and then runs the callbacks that are ready. Returns false if only the deadline ended the wait.
  bool run_once(TimePoint deadline);
  /// Like run_once(), but lets events accumulate until `earliest_time` or `deadline`, whichever comes first.
  void run_once_after(TimePoint earliest_time, TimePoint deadline);

 private:
  void arm_timer(TimePoint deadline);
  void run_posted_functions();

  Descriptor epoll_;
  Descriptor wake_event_;
  Descriptor timer_;
  TimePoint timer_deadline_ = kInfinitePast;
  std::unordered_map<int, std::function<void()>> callbacks_;
  std::mutex mutex_;
  std::vector<std::function<void()>> posted_functions_;
};

}  // namespace treecast
