#pragma once

#include "base/executor.h"
#include "sim/fuzz/machine.h"

namespace treecast::sim {

/// Runs each job, and later its completion, after a random latency of up to the machine's max_job_latency.
class VirtualExecutor final : public Executor {
 public:
  VirtualExecutor(Node& node, const Machine& machine) : node_(node), machine_(machine) {}

  void submit(std::function<void()> work, std::function<void()> completion) override {
    works_.push_back(std::move(work));
    completions_.push_back(std::move(completion));
    work_time_ = std::max(work_time_, node_.get_virtual_time()) + draw_latency();
    completion_time_ = std::max(completion_time_, work_time_ + draw_latency());
    node_.schedule(work_time_, [this] { run_due_callbacks(due_work_count_); });
    node_.schedule(completion_time_, [this] { run_due_callbacks(due_completion_count_); });
  }

 private:
  static constexpr Duration kHangCheckInterval = 200ms;

  Duration draw_latency() {
    return node_.get_random().draw_duration(machine_.max_job_latency / 100, machine_.max_job_latency);
  }
  static void run_first_callback(std::deque<Callback>& queue) {
    queue.front()();
    queue.pop_front();
  }
  void run_due_callbacks(size_t& incremented_count) {
    ++incremented_count;
    if (!is_hung_) run_callbacks();
  }
  void run_callbacks() {
    is_hung_ = machine_.storage_hang_count > 0 && due_work_count_ > 0;
    if (is_hung_) return node_.schedule(node_.get_virtual_time() + kHangCheckInterval, [this] { run_callbacks(); });
    for (; due_work_count_ > 0; --due_work_count_) run_first_callback(works_);
    for (; due_completion_count_ > 0; --due_completion_count_) run_first_callback(completions_);
  }

  Node& node_;
  const Machine& machine_;
  // The functions stay in this object, so that a kill closes their files.
  std::deque<Callback> works_;
  std::deque<Callback> completions_;
  size_t due_work_count_ = 0;
  size_t due_completion_count_ = 0;
  bool is_hung_ = false;
  TimePoint work_time_;
  TimePoint completion_time_;
};

/// Gives each job to a random one of several queues.
class VirtualPool final : public Executor {
 public:
  VirtualPool(Node& node, const Machine& machine) : node_(node), executors_(3, {node, machine}) {}

  void submit(std::function<void()> work, std::function<void()> completion) override {
    executors_[node_.get_random().draw_integer(0, executors_.size() - 1)].submit(std::move(work),
                                                                                 std::move(completion));
  }

 private:
  Node& node_;
  std::vector<VirtualExecutor> executors_;
};

/// The worker queues of one process.
class VirtualExecutors {
 public:
  VirtualExecutors(Node& node, const Machine& machine) : executors_(6, {node, machine}), pool_(node, machine) {}

  Executors get_executors() {
    return {executors_[0], executors_[1], executors_[2], executors_[3], executors_[4], executors_[5], pool_};
  }

 private:
  std::vector<VirtualExecutor> executors_;
  VirtualPool pool_;
};

}  // namespace treecast::sim
