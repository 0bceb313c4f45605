#include "net/worker_thread.h"

#include <pthread.h>

namespace treecast {
namespace {

/// Longer than a job, so that a burst which the running threads absorb starts no other.
constexpr Duration kMaxBacklogAge = 10ms;
/// The backlog is checked only when a job arrives or ends, so a single thread's long job would hold up all others.
constexpr size_t kEagerThreadCount = 2;

}  // namespace

void WorkerThread::submit(std::function<void()> work, std::function<void()> completion) {
  if (!self_) return;
  {
    const std::lock_guard lock(mutex_);
    if (pending_jobs_.empty()) backlog_time_ = TimePoint::clock::now();
    pending_jobs_.push_back({std::move(work), std::move(completion)});
  }
  start_thread_if_needed();
  condition_.notify_one();
}

void WorkerThread::start_thread_if_needed() {
  if (threads_.size() == max_thread_count_) return;
  const std::lock_guard lock(mutex_);
  const TimePoint now = TimePoint::clock::now();
  if (pending_jobs_.empty() || (threads_.size() >= kEagerThreadCount && now - backlog_time_ < kMaxBacklogAge)) return;
  backlog_time_ = now;
  threads_.emplace_back([this] { run_jobs(); });
}

bool WorkerThread::drain_until(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  return condition_.wait_until(lock, deadline, [this] { return running_job_count_ == 0; });
}

void WorkerThread::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  condition_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  self_.reset();
  pending_jobs_.clear();
  finished_jobs_.clear();
}

void WorkerThread::run_jobs() {
  pthread_setname_np(pthread_self(), name_.c_str());
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return is_stopped_ || !pending_jobs_.empty(); });
    if (is_stopped_) return;
    Job job = std::move(pending_jobs_.front());
    pending_jobs_.pop_front();

    ++running_job_count_;
    lock.unlock();
    job.work();
    lock.lock();
    --running_job_count_;
    if (is_stopped_) condition_.notify_all();

    finished_jobs_.push_back(std::move(job));
    if (finished_jobs_.size() > 1) continue;
    lock.unlock();
    loop_.post([reference = std::weak_ptr(self_)] {
      WorkerThread* const worker = reference.expired() ? nullptr : *reference.lock();
      if (worker) worker->run_completions();
    });
    lock.lock();
  }
}

void WorkerThread::run_completions() {
  start_thread_if_needed();
  std::vector<Job> jobs;
  {
    const std::lock_guard lock(mutex_);
    jobs.swap(finished_jobs_);
  }
  const std::weak_ptr reference(self_);  // A completion may stop or destroy this object.
  for (const Job& job : jobs) {
    if (job.completion && !reference.expired()) job.completion();
  }
}

}  // namespace treecast
