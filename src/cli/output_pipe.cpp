#include "cli/output_pipe.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>

namespace treecast {

// No event reports an empty pipe. POLLERR reports that its read end is closed.
PipeState wait_until_drained(int descriptor, TimePoint deadline) {
  constexpr int kMaxIntervalMs = 50;
  struct stat status {};
  if (fstat(descriptor, &status) != 0 || !S_ISFIFO(status.st_mode)) return PipeState::kDrained;
  pollfd request{.fd = descriptor};
  for (int interval_ms = 1;; interval_ms = std::min(interval_ms + 1, kMaxIntervalMs)) {
    int unread_size = 0;
    if (ioctl(descriptor, FIONREAD, &unread_size) != 0 || unread_size == 0) return PipeState::kDrained;
    if ((request.revents & POLLERR) != 0) return PipeState::kClosed;
    if (TimePoint::clock::now() >= deadline) return PipeState::kUnread;
    poll(&request, 1, interval_ms);
  }
}

}  // namespace treecast
