#include "cli/output_pipe.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>

namespace treecast {

// No event reports an empty pipe. POLLERR reports that its read end is closed.
bool wait_until_drained(int descriptor, TimePoint deadline) {
  constexpr int kMaxIntervalMs = 50;
  struct stat status {};
  if (fstat(descriptor, &status) != 0 || !S_ISFIFO(status.st_mode)) return true;
  pollfd request{.fd = descriptor};
  for (int interval_ms = 1;; interval_ms = std::min(interval_ms + 1, kMaxIntervalMs)) {
    int unread_size = 0;
    if (ioctl(descriptor, FIONREAD, &unread_size) != 0 || unread_size == 0) return true;
    if ((request.revents & POLLERR) != 0) return false;
    if (TimePoint::clock::now() >= deadline) return true;
    poll(&request, 1, interval_ms);
  }
}

}  // namespace treecast
