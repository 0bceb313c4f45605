#pragma once

#include <algorithm>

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
        pool_(loop, "pool", std::clamp(count_usable_cores(), 2, 16)) {}
  ~WorkerPool() { stop(); }

  Executors get_executors() { return {hash_, write_, sync_, read_, background_, stream_, pool_}; }
  /// Waits for the running jobs and discards the others.
  void stop() {
    for (WorkerThread* worker : {&hash_, &write_, &sync_, &read_, &background_, &stream_, &pool_}) worker->stop();
  }

 private:
  WorkerThread hash_;
  WorkerThread write_;
  WorkerThread sync_;
  WorkerThread read_;
  WorkerThread background_;
  WorkerThread stream_;
  WorkerThread pool_;
};

}  // namespace treecast
