#include "protocol/reuse_map.h"

namespace treecast {

void ReuseMap::append_range(Range range) {
  range = range.intersect({get_end(), kMaxOffset});
  const uint64_t position = to_position(range.begin);
  ranges_.insert(range);
  positions_.resize(ranges_.get_ranges().size(), position);
}

bool ReuseMap::apply_skip(const Skip& skip) {
  const Offset previous_end = get_end();
  advance_announced_end(skip.ranges.get_upper_bound());
  if (skip.begin > previous_end) return false;
  for (const Range range : skip.ranges.get_ranges()) append_range(range);
  return get_end() > previous_end;
}

Skip ReuseMap::build_skip(Offset begin, size_t capacity) const {
  Skip skip{.begin = begin};
  size_t size = 0;
  for (Range range{0, begin}; !(range = ranges_.find_first_overlap({range.end, kMaxOffset})).empty();) {
    size += compute_varint_size(range.begin - skip.ranges.get_upper_bound()) + compute_varint_size(range.size());
    if (size > capacity) break;
    skip.ranges.insert(range);
  }
  return skip;
}

uint64_t ReuseMap::count_transmitted(Range offsets) const {
  if (offsets.empty()) return 0;
  return to_position(offsets.end) - to_position(offsets.begin) - offsets.intersect({get_end(), announced_end_}).size();
}

Offset ReuseMap::advance_offset(Offset offset, uint64_t size) const {
  const uint64_t position = to_position(offset) + size;
  const size_t range_count = std::ranges::upper_bound(positions_, position) - positions_.begin();
  if (range_count == 0) return position;
  return ranges_.get_ranges()[range_count - 1].end + position - positions_[range_count - 1];
}

uint64_t ReuseMap::to_position(Offset offset) const {
  const std::vector<Range>& ranges = ranges_.get_ranges();
  const size_t range_count = std::ranges::lower_bound(ranges, offset, {}, &Range::begin) - ranges.begin();
  if (range_count == 0) return offset;
  return positions_[range_count - 1] + Range{ranges[range_count - 1].end, offset}.size();
}

}  // namespace treecast
