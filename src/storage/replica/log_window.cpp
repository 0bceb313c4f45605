#include "storage/replica/log_window.h"

#include "base/check.h"

namespace treecast {
namespace {

constexpr uint64_t kMaxCacheSize = 48 * kMiB;
/// The cache gives way when the receive window is nearly full.
constexpr uint64_t kMaxBufferSize = 168 * kMiB;
/// Repairs are requested within a few round trips. The limit makes the cache's size proportional to the rate.
constexpr Duration kMaxCacheAge = 600ms;
/// On a fast link, the sizes above cover less than a round trip, so recent blocks have a higher limit.
constexpr Duration kMaxRecentAge = 150ms;
constexpr uint64_t kMaxRecentCacheSize = 192 * kMiB;

}  // namespace

void LogWindow::reset(const StoredLog& log) {
  const uint64_t reused_byte_count = reused_byte_count_;
  *this = LogWindow();
  reused_byte_count_ = reused_byte_count;
  received_ = stored_ = unloaded_ = log.stored;
  mark_trimmed(log.trimmed);
  available_.insert(log.verified_on_read);
}

uint64_t LogWindow::write(Range range, ByteView payload) {
  TREECAST_CHECK(payload.size() == range.size());
  uint64_t new_byte_count = 0;
  for (Range gap = received_.find_first_gap(range); !gap.empty();) {
    buffer_.write(gap.begin, payload.subspan(gap.begin - range.begin, gap.size()), !skipped_.empty());
    for (RangeSet* set : {&received_, &available_, &resident_}) set->insert(gap);
    new_byte_count += gap.size();
    gap = received_.find_first_gap({gap.end, range.end});
  }
  return new_byte_count;
}

void LogWindow::skip(Range range) {
  for (Range gap = received_.find_first_gap(range); !gap.empty();) {
    const Range accepted = rejected_.find_first_gap(gap);
    for (RangeSet* set : {&received_, &skipped_, &unresolved_}) set->insert(accepted);
    gap = received_.find_first_gap({accepted.empty() ? gap.end : accepted.end, range.end});
  }
}

void LogWindow::mark_unresolved(Range range) {
  for (Range overlap; !(overlap = skipped_.find_first_overlap(range)).empty(); range.begin = overlap.end) {
    unresolved_.insert(overlap);
  }
  unresolved_.erase_all(resident_);
}

void LogWindow::mark_seeded(Range range) {
  for (RangeSet* set : {&unresolved_, &resident_, &available_}) set->erase(range);
}

void LogWindow::mark_verified(Range range) {
  reused_byte_count_ += skipped_.count_values(range);
  for (RangeSet* set : {&verified_, &stored_, &available_}) set->insert(range);
  for (RangeSet* set : {&skipped_, &rejected_}) set->erase(range);
}

void LogWindow::mark_trimmed(Range range) {
  if (range.empty()) return;
  trimmed_ = {range.begin, std::max(range.end, trimmed_.end)};
  for (RangeSet* set : {&received_, &stored_, &verified_}) set->insert(range);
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

void LogWindow::restore_unreadable() {
  for (const Range range : unreadable_.get_ranges()) available_.insert(range);
  unreadable_ = {};
}

void LogWindow::discard(Range range) {
  for (Range overlap; !(overlap = skipped_.find_first_overlap(range)).empty(); skipped_.erase(overlap)) {
    rejected_.insert(overlap);
    literal_end_ = std::max(literal_end_, overlap.end);
  }
  drop(range);
}

void LogWindow::drop(Range range) {
  for (RangeSet* set : {&received_, &resident_, &stored_, &unloaded_, &skipped_, &unresolved_}) set->erase(range);
  mark_unavailable(range);
}

ByteSource LogWindow::discard_suspect_bytes(Range range) {
  if (discard_overlap(range, stored_)) return ByteSource::kDisk;
  if (discard_overlap(range, skipped_)) return ByteSource::kBase;
  discard(range);
  return ByteSource::kNetwork;
}

bool LogWindow::discard_overlap(Range range, const RangeSet& set) {
  const bool has_overlap = !set.find_first_overlap(range).empty();
  for (Range overlap; !(overlap = set.find_first_overlap(range)).empty();) discard(overlap);
  return has_overlap;
}

// A backlog of skipped frames has thousands of sparse blocks, which hold their unverified headers.
void LogWindow::evict_cache(TimePoint now) { evict_blocks(now, verified_.get_upper_bound()); }

void LogWindow::evict_blocks(TimePoint now, Offset sparse_end) {
  uint64_t cache_size = 0;
  uint64_t buffer_size = 0;
  buffer_.evict_blocks(now, sparse_end, [&](Range block, Duration age) {
    buffer_size += block.size();
    if (received_.count_values(block) > verified_.count_values(block)) return false;
    cache_size += block.size();
    const bool has_capacity = (age < kMaxRecentAge && cache_size <= kMaxRecentCacheSize) ||
                              (cache_size <= kMaxCacheSize && buffer_size <= kMaxBufferSize);
    if (has_capacity && block.end > cache_begin_ && age < kMaxCacheAge) return false;
    resident_.erase(block);
    return true;
  });
}

bool LogWindow::free_idle_memory(TimePoint now) {
  evict_blocks(now, kMaxOffset);
  buffer_.shrink_pool();
  return buffer_.get_allocated_size() > 0;
}

}  // namespace treecast
