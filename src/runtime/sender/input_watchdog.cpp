#include "runtime/sender/input_watchdog.h"

#include <poll.h>

#include <array>

namespace treecast {
namespace {

void wait_for_either(const StopEvent& first, const StopEvent& second, TimePoint deadline) {
  std::array requests{pollfd{first.get_descriptor(), POLLIN}, pollfd{second.get_descriptor(), POLLIN}};
  for (TimePoint now; !first.is_set() && !second.is_set() && (now = TimePoint::clock::now()) < deadline;) {
    poll(requests.data(), requests.size(), static_cast<int>(std::min<Duration>(deadline - now, 1h) / 1ms) + 1);
  }
}

}  // namespace

InputWatchdog::InputWatchdog(const StopEvent& stop_event, TimePoint deadline, std::function<void()> on_timeout)
    : thread_([this, &stop_event, deadline, handle_timeout = std::move(on_timeout)] {
        wait_for_either(stop_event, end_event_, deadline);
        wait_for_either(end_event_, end_event_, TimePoint::clock::now() + kBlockedInputTimeout);
        if (!end_event_.is_set()) handle_timeout();
      }) {}

}  // namespace treecast
