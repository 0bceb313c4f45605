#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <string>
#include <thread>

#include "base/blocking_scope.h"
#include "base/executor.h"
#include "net/event_loop.h"

namespace treecast {

/// An Executor with one thread, which starts at the first submit(). Both functions of a job are destroyed on the
/// event loop's thread. With a `max_thread_count` above 1, a lasting backlog starts more threads, and jobs lose their
/// order. Threads in a BlockingScope do not count toward that limit, up to `max_total_count` threads in all.
/// Idle threads then exit, which frees their thread-local memory.
class WorkerThread final : public Executor, private BlockingScope::Observer {
 public:
  /// `loop` must outlive this object. `name`, at most 15 characters, appears in `top` and in debuggers.
  WorkerThread(EventLoop& loop, std::string name, size_t max_thread_count = 1, size_t max_total_count = 0)
      : loop_(loop),
        name_(std::move(name)),
        max_thread_count_(max_thread_count),
        max_total_count_(std::max(max_thread_count, max_total_count)) {}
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

  void begin_blocking() override;
  void end_blocking() override { --blocked_count_; }
  /// Requires mutex_.
  bool can_start_job() const {
    return !pending_jobs_.empty() && running_job_count_ < max_thread_count_ + blocked_count_;
  }
  void start_thread_if_needed();
  void run_jobs();
  /// Removes the calling thread from threads_, and unlocks `lock`.
  void retire_thread(std::unique_lock<std::mutex>& lock);
  void run_completions();

  EventLoop& loop_;
  std::string name_;
  size_t max_thread_count_;
  size_t max_total_count_;
  /// Functions posted to the loop hold a weak reference, which stop() invalidates.
  std::shared_ptr<WorkerThread*> self_ = std::make_shared<WorkerThread*>(this);
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Job> pending_jobs_;
  std::vector<Job> finished_jobs_;
  bool is_stopped_ = false;
  size_t running_job_count_ = 0;
  std::atomic<size_t> blocked_count_ = 0;  ///< The running jobs that are in a BlockingScope.
  TimePoint backlog_time_;                 ///< Since when pending_jobs_ is not empty and no thread was started.
  std::vector<std::thread> threads_;
  std::thread retired_thread_;  ///< The next one joins it.
};

}  // namespace treecast
