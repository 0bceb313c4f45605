#include "storage/replica/log_window.h"

#include <utility>

#include "base/check.h"
#include "base/non_temporal_copy.h"

namespace treecast {
namespace {

/// Repairs are requested within a few round trips. The limit makes the cache's size proportional to the rate.
constexpr Duration kMaxCacheAge = 600ms;
/// The bytes within this distance of the log's stored or verified prefix get memory even if the window is full, so that
/// the prefix always grows.
constexpr uint64_t kReserveSize = 8 * kMiB;

SharedBytes copy_to_buffer(ByteView bytes) {
  const Buffer buffer = allocate_buffer(bytes.size());
  copy_non_temporal(bytes, buffer.bytes.data());
  return buffer.share();
}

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

uint64_t LogWindow::adopt_piece(Offset offset, const SharedBytes& piece) {
  const Range range{offset, offset + piece.bytes.size()};
  uint64_t new_byte_count = 0;
  for (Range rest = range, gap; !rest.empty() && !(gap = received_.find_first_gap(rest)).empty();
       rest.begin = gap.end) {
    const bool has_room = reclaim_memory(gap.size()) || count_unstored_bytes() + gap.size() <= capacity_;
    if (!has_room && gap.begin >= stored_.get_contiguous_end(0) + kReserveSize) break;
    SharedBytes part = piece.slice({gap.begin - offset, gap.end - offset});
    // A small part would keep far more memory alive than the capacity counts.
    const bool needs_copy = !piece.owner || gap.size() < range.size() / 2;
    pieces_.insert(gap.begin, needs_copy ? copy_to_buffer(part.bytes) : std::move(part));
    for (RangeSet* set : {&received_, &available_}) set->insert(gap);
    for (Range rest_of_gap = gap, taken; !(taken = verified_.find_first_overlap(rest_of_gap)).empty();
         rest_of_gap.begin = taken.end) {
      unwritten_.insert(taken);
      absent_.erase(taken);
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
  copy_pieces(list_pieces(share_range({offset, offset + output.size()})), output);
}

bool LogWindow::may_fill(Offset offset) const {
  return !has_memory_pressure() || offset < verified_.get_contiguous_end(0) + kReserveSize;
}

void LogWindow::start_fill(Range range) {
  TREECAST_CHECK(absent_.contains(range) && filling_.find_first_overlap(range).empty());
  reclaim_memory(range.size());
  filling_.insert(range);
}

void LogWindow::finish_fill(Offset offset, SharedBytes bytes) {
  const Range range{offset, offset + bytes.bytes.size()};
  pieces_.insert(offset, std::move(bytes));
  for (RangeSet* set : {&filling_, &absent_}) set->erase(range);
}

void LogWindow::replace_with_skip(Range range) {
  for (RangeSet* set : {&available_, &rejected_}) set->erase(range);
  for (RangeSet* set : {&skipped_, &absent_}) set->insert(range);
  pieces_.erase(range);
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
  if (const uint64_t size = pieces_.count_bytes(range); size > 0) {
    cache_.push_back({range, eviction_time_, size});
    cached_size_ += size;
  }
}

void LogWindow::mark_trimmed(Range range) {
  if (range.empty()) return;
  trimmed_ = {range.begin, std::max(range.end, trimmed_.end)};
  for (RangeSet* set : {&received_, &stored_, &verified_, &absent_}) set->insert(range);
  mark_unavailable(range);
  pieces_.erase(range);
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
  pieces_.erase(range);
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
  // A window above the default capacity covers storage's latency and six round trips. A request for a repair takes two.
  const uint64_t max_size = std::max(std::min(capacity_, Replica::kDefaultBufferCapacity) / 2, capacity_ / 4);
  while (!cache_.empty()) {
    const bool is_useful = cache_.front().range.end > cache_begin_ && now - cache_.front().time < kMaxCacheAge;
    if (is_useful && cached_size_ <= max_size) return;
    evict_oldest_range();
  }
}

bool LogWindow::reclaim_memory(uint64_t size) {
  while (get_size() + size > capacity_ && !cache_.empty()) evict_oldest_range();
  return get_size() + size <= capacity_;
}

uint64_t LogWindow::count_unstored_bytes() const {
  uint64_t byte_count = 0;
  for (const Range range : available_.get_ranges()) byte_count += range.size() - stored_.count_values(range);
  for (const Range range : unwritten_.get_ranges()) byte_count += rejected_.count_values(range);
  return byte_count;
}

void LogWindow::evict_oldest_range() {
  const CachedRange& oldest = cache_.front();
  pieces_.erase(oldest.range);
  absent_.insert(oldest.range);
  cached_size_ -= oldest.size;
  cache_.pop_front();
}

}  // namespace treecast
