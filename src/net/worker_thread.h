#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <string>
#include <thread>

#include "base/executor.h"
#include "net/event_loop.h"

namespace treecast {

/// An Executor with one thread, which starts at the first submit(). Both functions of a job are destroyed on the
/// event loop's thread. With a `max_thread_count` above 1, a lasting backlog starts more threads, and jobs lose their
/// order.
class WorkerThread final : public Executor {
 public:
  /// `loop` must outlive this object. `name`, at most 15 characters, appears in `top` and in debuggers.
  WorkerThread(EventLoop& loop, std::string name, size_t max_thread_count = 1)
      : loop_(loop), name_(std::move(name)), max_thread_count_(max_thread_count) {}
  ~WorkerThread() override { stop(); }

  /// `completion` may be empty.
  void submit(std::function<void()> work, std::function<void()> completion) override;
  /// Waits for the running jobs, and discards all other work and all pending completions. Later jobs never run.
  void stop();
  /// Starts no further job. Returns false if one is still running at `deadline`. Call stop() afterwards.
  bool drain_until(TimePoint deadline);

 private:
  struct Job {
    std::function<void()> work;
    std::function<void()> completion;
  };

  void start_thread_if_needed();
  void run_jobs();
  void run_completions();

  EventLoop& loop_;
  std::string name_;
  size_t max_thread_count_;
  /// Functions posted to the loop hold a weak reference, which stop() invalidates.
  std::shared_ptr<WorkerThread*> self_ = std::make_shared<WorkerThread*>(this);
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Job> pending_jobs_;
  std::vector<Job> finished_jobs_;
  bool is_stopped_ = false;
  size_t running_job_count_ = 0;
  TimePoint backlog_time_;  ///< Since when pending_jobs_ is not empty and no thread was started.
  std::vector<std::thread> threads_;
};

}  // namespace treecast
