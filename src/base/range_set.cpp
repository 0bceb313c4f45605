#include "base/range_set.h"

namespace treecast {

RangeSet::RangeSet(std::initializer_list<Range> ranges) {
  for (const Range range : ranges) insert(range);
}

uint64_t RangeSet::insert(Range range) {
  if (range.empty()) return 0;
  const auto first =
      std::partition_point(ranges_.begin(), ranges_.end(), [&](Range stored) { return stored.end < range.begin; });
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
  auto position = ranges_.erase(first, last);
  if (!right.empty()) position = ranges_.insert(position, right);
  if (!left.empty()) ranges_.insert(position, left);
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
  return std::partition_point(ranges_.begin(), ranges_.end(), [&](Range stored) { return stored.end <= value; });
}

}  // namespace treecast
