#include "runtime/client/directory_watcher.h"

#include <poll.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <thread>
#include <utility>

namespace treecast {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr uint32_t kEventMask = IN_CREATE | IN_MODIFY | IN_MOVED_TO | IN_DELETE | IN_MOVE_SELF;

}  // namespace

void DirectoryWatcher::wait_for_change(const std::filesystem::path& directory, Duration timeout) {
  if (!inotify_) {
    const int descriptor = inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
    if (descriptor >= 0) inotify_.emplace(descriptor, "inotify_init1");
  }
  const int watch_id = inotify_ ? inotify_add_watch(inotify_->get(), directory.c_str(), kEventMask) : -1;
  if (watch_id < 0) {
    std::this_thread::sleep_for(std::min(timeout, kPollInterval));
    return;
  }
  // A new watch has missed the changes since the caller's test.
  if (std::exchange(watch_id_, watch_id) != watch_id) return;

  pollfd request{inotify_->get(), POLLIN};
  if (poll(&request, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count())) <= 0) return;
  std::array<char, 16'384> events;
  check_system_call(static_cast<int>(read(inotify_->get(), events.data(), events.size())), "read inotify events");
}

}  // namespace treecast
