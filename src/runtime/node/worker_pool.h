#pragma once

#include "net/worker_thread.h"

namespace treecast {

/// One thread for each of the Executors. A thread starts with its first job.
class WorkerPool {
 public:
  explicit WorkerPool(EventLoop& loop)
      : hash_(loop, "hash"),
        write_(loop, "write"),
        sync_(loop, "sync"),
        read_(loop, "read"),
        background_(loop, "background"),
        stream_(loop, "stream") {}
  ~WorkerPool() { stop(); }

  Executors get_executors() { return {hash_, write_, sync_, read_, background_, stream_}; }
  /// Waits for the running jobs and discards the others.
  void stop() {
    for (WorkerThread* worker : {&hash_, &write_, &sync_, &read_, &background_, &stream_}) worker->stop();
  }

 private:
  WorkerThread hash_;
  WorkerThread write_;
  WorkerThread sync_;
  WorkerThread read_;
  WorkerThread background_;
  WorkerThread stream_;
};

}  // namespace treecast
