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
/// event loop's thread.
class WorkerThread final : public Executor {
 public:
  /// `loop` must outlive this object. `name`, at most 15 characters, appears in `top` and in debuggers.
  WorkerThread(EventLoop& loop, std::string name) : loop_(loop), name_(std::move(name)) {}
  ~WorkerThread() override { stop(); }

  /// `completion` may be empty.
  void submit(std::function<void()> work, std::function<void()> completion) override;
  /// Waits for the running job, and discards all other work and all pending completions. Later jobs never run.
  void stop();

 private:
  struct Job {
    std::function<void()> work;
    std::function<void()> completion;
  };

  void run_jobs();
  void run_completions();

  EventLoop& loop_;
  std::string name_;
  /// Functions posted to the loop hold a weak reference, which stop() invalidates.
  std::shared_ptr<WorkerThread*> self_ = std::make_shared<WorkerThread*>(this);
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Job> pending_jobs_;
  std::vector<Job> finished_jobs_;
  bool is_stopped_ = false;
  std::thread thread_;
};

}  // namespace treecast
