#pragma once

#include "base/executor.h"
#include "sim/core/node.h"

namespace treecast::sim {

/// Runs each job, and later its completion, after a random latency of up to `max_latency`.
class VirtualExecutor final : public Executor {
 public:
  VirtualExecutor(Node& node, const Duration& max_latency) : node_(node), max_latency_(max_latency) {}

  void submit(std::function<void()> work, std::function<void()> completion) override {
    work_time_ = std::max(work_time_, node_.get_virtual_time()) + draw_latency();
    completion_time_ = std::max(completion_time_, work_time_ + draw_latency());
    enqueue(works_, work_time_, std::move(work));
    enqueue(completions_, completion_time_, std::move(completion));
  }

 private:
  Duration draw_latency() { return node_.get_random().draw_duration(max_latency_ / 100, max_latency_); }
  /// The functions stay in this object, so that a kill closes their files.
  void enqueue(std::deque<Callback>& queue, TimePoint time, Callback callback) {
    queue.push_back(std::move(callback));
    node_.schedule(time, [&queue] {
      queue.front()();
      queue.pop_front();
    });
  }

  Node& node_;
  const Duration& max_latency_;
  std::deque<Callback> works_;
  std::deque<Callback> completions_;
  TimePoint work_time_;
  TimePoint completion_time_;
};

/// Gives each job to a random one of several queues.
class VirtualPool final : public Executor {
 public:
  VirtualPool(Node& node, const Duration& max_latency) : node_(node), executors_(3, {node, max_latency}) {}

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
  VirtualExecutors(Node& node, const Duration& max_latency)
      : executors_(6, {node, max_latency}), pool_(node, max_latency) {}

  Executors get_executors() {
    return {executors_[0], executors_[1], executors_[2], executors_[3], executors_[4], executors_[5], pool_};
  }

 private:
  std::vector<VirtualExecutor> executors_;
  VirtualPool pool_;
};

}  // namespace treecast::sim
