#include "sim/core/event_queue.h"

#include <algorithm>
#include <bit>

namespace treecast::sim {

void EventQueue::push_event(TimePoint time, Event event) {
  if (free_event_indexes_.empty()) {
    free_event_indexes_.push_back(events_.size());
    events_.emplace_back();
  }
  const uint32_t event_index = free_event_indexes_.back();
  free_event_indexes_.pop_back();
  events_[event_index] = std::move(event);
  insert_entry({time, event_index});
}

void EventQueue::insert_entry(Entry entry) {
  const size_t index =
      std::bit_width<uint64_t>(entry.time.time_since_epoch().count() ^ base_time_.time_since_epoch().count());
  Bucket& bucket = buckets_[index];
  bucket.entries.push_back(entry);
  bucket.min_time = std::min(bucket.min_time, entry.time);
  occupied_mask_ |= uint64_t{1} << index;
}

TimePoint EventQueue::get_next_time() const {
  return occupied_mask_ == 0 ? kInfiniteFuture : buckets_[std::countr_zero(occupied_mask_)].min_time;
}

Event EventQueue::pop_event() {
  const auto clear_bucket = [this](size_t index) {
    buckets_[index].entries.clear();
    buckets_[index].min_time = kInfiniteFuture;
    occupied_mask_ &= ~(uint64_t{1} << index);
  };
  if (const size_t index = std::countr_zero(occupied_mask_); index > 0) {
    constexpr size_t kMaxPrefetchCount = 16;
    const std::vector<Entry>& entries = buckets_[index].entries;
    base_time_ = buckets_[index].min_time;
    for (const Entry entry : entries) {
      if (entries.size() <= kMaxPrefetchCount) __builtin_prefetch(&events_[entry.event_index]);
      insert_entry(entry);
    }
    clear_bucket(index);
  }
  const uint32_t event_index = buckets_[0].entries[popped_count_++].event_index;
  if (popped_count_ == buckets_[0].entries.size()) {
    popped_count_ = 0;
    clear_bucket(0);
  }
  free_event_indexes_.push_back(event_index);
  return std::move(events_[event_index]);
}

}  // namespace treecast::sim
