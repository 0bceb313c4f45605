#include "net/worker_thread.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

namespace treecast {
namespace {

/// Longer than a job, so that a burst which the running threads absorb starts no other.
constexpr Duration kMaxBacklogAge = 10ms;
constexpr Duration kMaxIdleTime = 400ms;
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
  const std::lock_guard lock(mutex_);
  const size_t unblocked_count = threads_.size() - blocked_count_;
  if (is_stopped_ || unblocked_count >= max_thread_count_ || threads_.size() == max_total_count_) return;
  const TimePoint now = TimePoint::clock::now();
  if (pending_jobs_.empty() || (unblocked_count >= kEagerThreadCount && now - backlog_time_ < kMaxBacklogAge)) return;
  backlog_time_ = now;
  threads_.emplace_back([this] { run_jobs(); });
}

void WorkerThread::begin_blocking() {
  std::unique_lock lock(mutex_);
  ++blocked_count_;
  if (!can_start_job()) return;
  lock.unlock();
  condition_.notify_one();
  try {
    start_thread_if_needed();
  } catch (const std::system_error&) {
    // At the limit of processes, the existing threads run the jobs.
  }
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
  if (retired_thread_.joinable()) retired_thread_.join();
  self_.reset();
  pending_jobs_.clear();
  finished_jobs_.clear();
}

void WorkerThread::run_jobs() {
  pthread_setname_np(pthread_self(), name_.c_str());
  const bool is_elastic = max_total_count_ > max_thread_count_;
  if (is_elastic) BlockingScope::set_observer(this);
  std::unique_lock lock(mutex_);
  while (true) {
    const auto is_ready = [this] { return is_stopped_ || can_start_job(); };
    if (is_elastic && !condition_.wait_for(lock, kMaxIdleTime, is_ready)) return retire_thread(lock);
    condition_.wait(lock, is_ready);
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

void WorkerThread::retire_thread(std::unique_lock<std::mutex>& lock) {
  const auto self = std::ranges::find(threads_, std::this_thread::get_id(), &std::thread::get_id);
  std::thread previous = std::exchange(retired_thread_, std::move(*self));
  threads_.erase(self);
  lock.unlock();
  if (previous.joinable()) previous.join();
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
