#include "net/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <thread>

namespace treecast {

EventLoop::EventLoop()
    : epoll_(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "timerfd_create") {
  watch_descriptor(wake_event_.get(), [this] { run_posted_functions(); });
  // An expired timer is not read: arming it for the next deadline clears it.
  watch_descriptor(timer_.get(), [] {});
}

void EventLoop::watch_descriptor(int descriptor, std::function<void()> on_readable) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  callbacks_[descriptor] = std::move(on_readable);
}

void EventLoop::set_descriptor_interest(int descriptor, bool is_reading, bool is_writing) {
  const uint32_t events = (is_reading ? uint32_t{EPOLLIN} : 0) | (is_writing ? uint32_t{EPOLLOUT} : 0);
  // epoll always reports errors. EPOLLONESHOT limits that to once.
  epoll_event event{.events = events != 0 ? events : uint32_t{EPOLLONESHOT}, .data = {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event), "epoll_ctl");
}

void EventLoop::unwatch_descriptor(int descriptor) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  callbacks_.erase(descriptor);
}

void EventLoop::post(std::function<void()> function) {
  // The lock covers the write, because the posted function may destroy the loop.
  const std::lock_guard lock(mutex_);
  posted_functions_.push_back(std::move(function));
  if (posted_functions_.size() == 1) eventfd_write(wake_event_.get(), 1);
}

bool EventLoop::run_once(TimePoint deadline) {
  const bool may_sleep = deadline > std::chrono::steady_clock::now();
  if (may_sleep) arm_timer(deadline);

  std::array<epoll_event, 32> events;
  const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), may_sleep ? -1 : 0);
  if (event_count < 0 && errno == EINTR) return true;
  check_system_call(event_count, "epoll_wait");

  for (int index = 0; index < event_count; ++index) {
    const auto entry = callbacks_.find(int{events[index].data.fd});
    if (entry == callbacks_.end()) continue;
    const std::function<void()> callback = entry->second;  // A copy, because it may unwatch its own descriptor.
    callback();
  }
  return event_count > 1 || (event_count == 1 && events[0].data.fd != timer_.get());
}

void EventLoop::run_once_after(TimePoint earliest_time, TimePoint deadline) {
  const TimePoint wake_time = std::min(earliest_time, deadline);
  if (wake_time > std::chrono::steady_clock::now()) {
    std::this_thread::sleep_until(wake_time);
    // Arming the timer costs more than this call, which usually finds an event.
    if (run_once(kInfinitePast) || wake_time == deadline) return;
  }
  run_once(deadline);
}

void EventLoop::arm_timer(TimePoint deadline) {
  if (deadline == timer_deadline_) return;
  timer_deadline_ = deadline;
  const Duration time = deadline.time_since_epoch();
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  check_system_call(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr), "timerfd_settime");
}

void EventLoop::run_posted_functions() {
  eventfd_t wake_count = 0;
  eventfd_read(wake_event_.get(), &wake_count);
  std::vector<std::function<void()>> functions;
  {
    const std::lock_guard lock(mutex_);
    functions.swap(posted_functions_);
  }
  for (const auto& function : functions) function();
}

}  // namespace treecast
