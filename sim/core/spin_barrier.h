#pragma once

#include <atomic>
#include <thread>

namespace treecast::sim {

/// A reusable barrier whose threads never sleep. std::barrier's futex wakeups take as long as a window's events.
class SpinBarrier {
 public:
  explicit SpinBarrier(size_t thread_count) : thread_count_(thread_count) {}

  /// The last thread to arrive calls `complete_phase` before any thread returns.
  void arrive_and_wait(const auto& complete_phase) {
    const uint64_t phase = phase_;
    if (++arrival_count_ == (phase + 1) * thread_count_) {
      complete_phase();
      ++phase_;
    }
    while (phase_ == phase) std::this_thread::yield();
  }

 private:
  const size_t thread_count_;
  std::atomic<uint64_t> arrival_count_ = 0;
  alignas(64) std::atomic<uint64_t> phase_ = 0;
};

}  // namespace treecast::sim
