#include "storage/replica/log_window.h"

#include <utility>

#include "base/check.h"

namespace treecast {
namespace {

/// Repairs are requested within a few round trips. The limit makes the cache's size proportional to the rate.
constexpr Duration kMaxCacheAge = 600ms;
/// The bytes within this distance of the log's stored or verified prefix get memory even if the pool is full, so that
/// the prefix always grows.
constexpr uint64_t kReserveSize = 8 * kMiB;

}  // namespace

void LogWindow::reset(const StoredLog& log) {
  const LogWindow previous = std::exchange(*this, {});
  reused_byte_count_ = previous.reused_byte_count_;
  capacity_ = previous.capacity_;
  received_ = stored_ = absent_ = log.stored;
  mark_trimmed(log.trimmed);
  available_.insert(log.verified_on_read);
}

Offset LogWindow::get_resident_end(Offset offset) const {
  const Range received{offset, received_.get_contiguous_end(offset)};
  const Range absent = absent_.find_first_overlap(received);
  return absent.empty() ? received.end : absent.begin;
}

uint64_t LogWindow::write(Range range, ByteView payload) {
  TREECAST_CHECK(payload.size() == range.size());
  uint64_t new_byte_count = 0;
  for (Range rest = range, gap; !rest.empty() && !(gap = received_.find_first_gap(rest)).empty();
       rest.begin = gap.end) {
    if (!reclaim_memory() && !buffer_.is_allocated(gap) && gap.begin >= stored_.get_contiguous_end(0) + kReserveSize) {
      break;
    }
    buffer_.write(gap.begin, payload.subspan(gap.begin - range.begin, gap.size()), !skipped_.empty());
    for (RangeSet* set : {&received_, &available_}) set->insert(gap);
    for (Range rest_of_gap = gap, part; !(part = verified_.find_first_overlap(rest_of_gap)).empty();
         rest_of_gap.begin = part.end) {
      unwritten_.insert(part);
      absent_.erase(part);
    }
    new_byte_count += gap.size();
  }
  return new_byte_count;
}

void LogWindow::skip(Range range) {
  for (Range gap = received_.find_first_gap(range); !gap.empty();) {
    const Range accepted = rejected_.find_first_gap(gap);
    for (RangeSet* set : {&received_, &skipped_, &absent_}) set->insert(accepted);
    gap = received_.find_first_gap({accepted.empty() ? gap.end : accepted.end, range.end});
  }
}

void LogWindow::read(Offset offset, MutableByteView output) const {
  TREECAST_CHECK(is_resident({offset, offset + output.size()}));
  buffer_.read(offset, output);
}

bool LogWindow::may_fill(Offset offset) const {
  return !has_memory_pressure() || offset < verified_.get_contiguous_end(0) + kReserveSize;
}

PinnedRange LogWindow::start_fill(Range range) {
  TREECAST_CHECK(absent_.contains(range) && filling_.find_first_overlap(range).empty());
  filling_.insert(range);
  reclaim_memory();
  return buffer_.allocate_range(range);
}

void LogWindow::finish_fill(Range range) {
  for (RangeSet* set : {&filling_, &absent_}) set->erase(range);
}

void LogWindow::replace_with_skip(Range range) {
  for (RangeSet* set : {&available_, &rejected_}) set->erase(range);
  for (RangeSet* set : {&skipped_, &absent_}) set->insert(range);
}

void LogWindow::mark_taken(Range frame) {
  for (RangeSet* set : {&verified_, &stored_}) set->insert(frame);
  for (Range range; !(range = absent_.find_first_gap(frame)).empty(); frame.begin = range.end) unwritten_.insert(range);
}

void LogWindow::reject(Range range) {
  for (RangeSet* set : {&verified_, &unwritten_}) set->erase(range);
  discard(range);
  for (RangeSet* set : {&verified_, &stored_, &rejected_}) set->insert(range);
}

void LogWindow::mark_verified(Range range) {
  TREECAST_CHECK(received_.contains(range));
  reused_byte_count_ += skipped_.count_values(range);
  for (RangeSet* set : {&verified_, &stored_, &available_}) set->insert(range);
  for (RangeSet* set : {&skipped_, &rejected_, &unwritten_}) set->erase(range);
  buffer_.enqueue_blocks(range, eviction_time_);
}

void LogWindow::mark_trimmed(Range range) {
  if (range.empty()) return;
  trimmed_ = {range.begin, std::max(range.end, trimmed_.end)};
  for (RangeSet* set : {&received_, &stored_, &verified_, &absent_}) set->insert(range);
  mark_unavailable(range);
}

void LogWindow::mark_unavailable(Range range) {
  for (RangeSet* set : {&available_, &unreadable_}) set->erase(range);
}

void LogWindow::mark_unreadable(Range range) {
  for (Range overlap; !(overlap = available_.find_first_overlap(range)).empty(); available_.erase(overlap)) {
    unreadable_.insert(overlap);
  }
}

void LogWindow::restore_unreadable() { available_.insert_all(std::exchange(unreadable_, {})); }

void LogWindow::discard(Range range) {
  for (Range overlap; !(overlap = skipped_.find_first_overlap(range)).empty(); skipped_.erase(overlap)) {
    rejected_.insert(overlap);
    literal_end_ = std::max(literal_end_, overlap.end);
  }
  drop(range);
}

void LogWindow::drop(Range range) {
  TREECAST_CHECK(verified_.find_first_overlap(range).empty() && filling_.find_first_overlap(range).empty());
  for (RangeSet* set : {&received_, &absent_, &stored_, &skipped_}) set->erase(range);
  mark_unavailable(range);
  buffer_.enqueue_blocks(range, eviction_time_);
}

ByteSource LogWindow::discard_suspect_bytes(Range range) {
  if (discard_overlap(range, stored_)) return ByteSource::kDisk;
  discard(range);
  return ByteSource::kNetwork;
}

bool LogWindow::discard_overlap(Range range, const RangeSet& set) {
  const bool has_overlap = !set.find_first_overlap(range).empty();
  for (Range overlap; !(overlap = set.find_first_overlap(range)).empty();) discard(overlap);
  return has_overlap;
}

void LogWindow::evict_cache(TimePoint now) {
  eviction_time_ = now;
  while (const BlockBuffer::QueuedBlock* const block = buffer_.find_oldest_block()) {
    const bool is_useful = block->range.end > cache_begin_ && now - block->time < kMaxCacheAge;
    if (is_useful && buffer_.get_queued_size() <= capacity_ / 2) return;
    evict_oldest_block();
  }
}

bool LogWindow::reclaim_memory() {
  while (buffer_.get_size() >= capacity_ && buffer_.find_oldest_block()) evict_oldest_block();
  return buffer_.get_size() < capacity_;
}

void LogWindow::evict_oldest_block() {
  const Range block = buffer_.find_oldest_block()->range;
  bool is_needed = !filling_.find_first_overlap(block).empty() || !unwritten_.find_first_overlap(block).empty();
  for (Range rest = block, gap; !is_needed && !(gap = verified_.find_first_gap(rest)).empty(); rest.begin = gap.end) {
    is_needed = received_.count_values(gap) > absent_.count_values(gap);
  }
  buffer_.dequeue_block(/*should_free=*/!is_needed);
  if (is_needed) return;
  for (Range rest = block, part; !(part = verified_.find_first_overlap(rest)).empty(); rest.begin = part.end) {
    absent_.insert(part);
  }
}

bool LogWindow::free_idle_memory(TimePoint now) {
  evict_cache(now);
  return buffer_.shrink_pool(now);
}

}  // namespace treecast
