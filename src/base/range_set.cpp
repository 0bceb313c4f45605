#include "base/range_set.h"

namespace treecast {
namespace {

/// Returns the number of ranges whose end is at most `value`. The search has no data-dependent branch, because the
/// packets of interleaved stripes make such branches unpredictable.
size_t count_ranges_below(const std::vector<Range>& ranges, uint64_t value) {
  if (ranges.empty()) return 0;
  size_t index = 0;
  for (size_t size = ranges.size(); size > 1; size -= size / 2) {
    index += ranges[index + size / 2].end <= value ? size / 2 : 0;
  }
  return index + (ranges[index].end <= value ? 1 : 0);
}

}  // namespace

RangeSet::RangeSet(std::initializer_list<Range> ranges) {
  for (const Range range : ranges) insert(range);
}

uint64_t RangeSet::insert(Range range) {
  if (range.empty()) return 0;
  if (!empty() && ranges_.back().end == range.begin) {
    ranges_.back().end = range.end;
    return range.size();
  }
  const auto first = ranges_.begin() + (range.begin == 0 ? 0 : count_ranges_below(ranges_, range.begin - 1));
  auto last = first;
  uint64_t added_count = range.size();
  for (; last != ranges_.end() && last->begin <= range.end; ++last) added_count -= last->intersect(range).size();
  if (first == last) {
    ranges_.insert(first, range);
  } else {
    *first = {std::min(first->begin, range.begin), std::max((last - 1)->end, range.end)};
    ranges_.erase(first + 1, last);
  }
  return added_count;
}

void RangeSet::insert_all(const RangeSet& other) {
  for (const Range range : other.ranges_) insert(range);
}

void RangeSet::erase(Range range) {
  if (range.empty()) return;
  const auto first = find_range_after(range.begin);
  auto last = first;
  while (last != ranges_.end() && last->begin < range.end) ++last;
  if (first == last) return;
  const Range left{first->begin, range.begin};
  const Range right{range.end, (last - 1)->end};
  // The remainders overwrite erased ranges, so that later ranges move at most once.
  auto position = ranges_.begin() + (first - ranges_.cbegin());
  if (!left.empty()) *position++ = left;
  if (!right.empty() && position == last) {
    ranges_.insert(position, right);
    return;
  }
  if (!right.empty()) *position++ = right;
  ranges_.erase(position, last);
}

void RangeSet::erase_all(const RangeSet& other) {
  for (const Range range : other.ranges_) erase(range);
}

uint64_t RangeSet::count_values(Range bounds) const {
  uint64_t count = 0;
  for (auto range = find_range_after(bounds.begin); range != ranges_.end() && range->begin < bounds.end; ++range) {
    count += range->intersect(bounds).size();
  }
  return count;
}

uint64_t RangeSet::get_contiguous_end(uint64_t from) const {
  const auto range = find_range_after(from);
  return range != ranges_.end() && range->begin <= from ? range->end : from;
}

Range RangeSet::find_first_overlap(Range bounds) const {
  const auto range = find_range_after(bounds.begin);
  return range == ranges_.end() ? Range{} : range->intersect(bounds);
}

Range RangeSet::find_first_gap(Range bounds) const {
  auto range = find_range_after(bounds.begin);
  if (range != ranges_.end() && range->begin <= bounds.begin) bounds.begin = (range++)->end;
  if (range != ranges_.end()) bounds.end = std::min(bounds.end, range->begin);
  return bounds;
}

std::vector<Range>::const_iterator RangeSet::find_range_after(uint64_t value) const {
  return ranges_.begin() + count_ranges_below(ranges_, value);
}

}  // namespace treecast
