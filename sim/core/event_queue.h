#pragma once

#include <array>
#include <vector>

#include "base/time.h"
#include "sim/core/event.h"

namespace treecast::sim {

/// A radix heap. Its passes are sequential, where a binary heap with the timers of 100,000 nodes misses the cache at
/// each level. Events with equal times leave in the order of their insertion.
class EventQueue {
 public:
  /// `time` must not precede that of the latest pop_event().
  void push_event(TimePoint time, Event event);
  /// kInfiniteFuture if the queue is empty.
  TimePoint get_next_time() const;
  /// Requires that the queue is not empty.
  Event pop_event();

 private:
  struct Entry {
    TimePoint time;
    uint32_t event_index = 0;
  };
  struct Bucket {
    std::vector<Entry> entries;
    TimePoint min_time = kInfiniteFuture;
  };

  void insert_entry(Entry entry);

  /// Bucket i has the times whose highest bit that differs from base_time_ is bit i - 1. Bucket 0 has base_time_.
  std::array<Bucket, 64> buckets_;
  uint64_t occupied_mask_ = 0;
  size_t popped_count_ = 0;  ///< Of bucket 0.
  TimePoint base_time_{};
  std::vector<Event> events_;
  std::vector<uint32_t> free_event_indexes_;
};

}  // namespace treecast::sim
