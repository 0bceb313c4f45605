#pragma once

#include <algorithm>
#include <array>

#include "net/usable_cores.h"
#include "net/worker_thread.h"

namespace treecast {

/// The threads of the Executors. A thread starts with its first job.
class WorkerPool {
 public:
  explicit WorkerPool(EventLoop& loop)
      : hash_(loop, "hash"),
        write_(loop, "write"),
        sync_(loop, "sync"),
        read_(loop, "read"),
        background_(loop, "background"),
        stream_(loop, "stream"),
        pool_(loop, "pool", std::clamp(count_usable_cores(), 2, 16), kMaxPoolThreadCount) {}
  ~WorkerPool() { stop(); }

  Executors get_executors() { return {hash_, write_, sync_, read_, background_, stream_, pool_}; }
  /// Waits for the running jobs and discards the others.
  void stop() {
    for (WorkerThread* worker : list_workers()) worker->stop();
  }
  /// Like stop(), but returns false without joining the threads if a job is still running at `deadline`.
  bool try_stop_until(TimePoint deadline) {
    bool is_idle = true;
    for (WorkerThread* worker : list_workers()) is_idle &= worker->drain_until(deadline);
    if (is_idle) stop();
    return is_idle;
  }

 private:
  /// Includes the threads that wait for the disk, so this is also the queue depth.
  static constexpr size_t kMaxPoolThreadCount = 32;

  std::array<WorkerThread*, 7> list_workers() {
    return {&hash_, &write_, &sync_, &read_, &background_, &stream_, &pool_};
  }

  WorkerThread hash_;
  WorkerThread write_;
  WorkerThread sync_;
  WorkerThread read_;
  WorkerThread background_;
  WorkerThread stream_;
  WorkerThread pool_;
};

}  // namespace treecast
