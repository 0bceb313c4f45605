#include "storage/fs/close_watch.h"

#include <sys/inotify.h>
#include <unistd.h>

#include <map>
#include <mutex>
#include <utility>

namespace treecast {
namespace {

struct WatchedFile {
  size_t watcher_count = 0;
  uint64_t close_count = 0;
};

/// One inotify instance serves the process: a user has only 128, and closing one waits for an RCU grace period.
struct Instance {
  /// The events of a watched file carry no name. Those of removed watches are skipped.
  void read_events() {
    for (inotify_event event; read(descriptor, &event, sizeof(event)) > 0;) {
      const auto entry = files.find(event.wd);
      if (entry != files.end() && (event.mask & IN_CLOSE_WRITE) != 0) ++entry->second.close_count;
    }
  }

  std::mutex mutex;
  int descriptor = -1;
  /// Outlasts its watchers, because the next is usually for the same file, and a removal wakes a kernel thread.
  int kept_watch = -1;
  std::map<int, WatchedFile> files;  ///< By watch descriptor, of which the kernel has one for each inode.
};

class CloseWatch {
 public:
  explicit CloseWatch(const Path& path) {
    const std::lock_guard lock(instance_.mutex);
    if (instance_.descriptor < 0) instance_.descriptor = inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
    watch_ = inotify_add_watch(instance_.descriptor, path.c_str(), IN_CLOSE_WRITE | IN_MASK_ADD);
    if (watch_ < 0) return;
    instance_.read_events();
    WatchedFile& file = instance_.files[watch_];
    ++file.watcher_count;
    initial_close_count_ = file.close_count;
  }
  CloseWatch(const CloseWatch&) = delete;
  CloseWatch& operator=(const CloseWatch&) = delete;
  ~CloseWatch() {
    const std::lock_guard lock(instance_.mutex);
    if (watch_ < 0 || --instance_.files[watch_].watcher_count > 0) return;
    const auto previous = instance_.files.find(std::exchange(instance_.kept_watch, watch_));
    if (previous == instance_.files.end() || previous->first == watch_ || previous->second.watcher_count > 0) return;
    inotify_rm_watch(instance_.descriptor, previous->first);
    instance_.files.erase(previous);
  }

  std::optional<bool> has_close_event() const {
    if (watch_ < 0) return std::nullopt;
    const std::lock_guard lock(instance_.mutex);
    instance_.read_events();
    return instance_.files[watch_].close_count != initial_close_count_;
  }

 private:
  /// Never destroyed, because a write to a hung disk may return during exit().
  static Instance& get_instance() {
    static Instance& instance = *new Instance;
    return instance;
  }

  Instance& instance_ = get_instance();
  int watch_ = -1;
  uint64_t initial_close_count_ = 0;
};

}  // namespace

std::optional<bool> detect_closed_writer(const Path& path, const std::function<void()>& action) {
  const CloseWatch watch(path);
  action();
  return watch.has_close_event();
}

}  // namespace treecast
