#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <limits>
#include <vector>

namespace treecast {

/// A byte offset in a transfer's log.
using Offset = uint64_t;
/// Above every valid offset, with room for additions.
constexpr Offset kMaxOffset = std::numeric_limits<Offset>::max() / 4;

/// The half-open interval [begin, end). Empty if end <= begin.
struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;

  static constexpr Range from_value(uint64_t value) { return {value, value + 1}; }

  constexpr bool empty() const { return end <= begin; }
  constexpr uint64_t size() const { return empty() ? 0 : end - begin; }
  constexpr bool contains(uint64_t value) const { return begin <= value && value < end; }
  constexpr Range intersect(Range other) const { return {std::max(begin, other.begin), std::min(end, other.end)}; }

  bool operator==(const Range&) const = default;
  void visit_fields(auto& visit) { visit(begin, end); }
};

/// A set of integers (byte offsets or member indexes), stored as sorted, disjoint, non-adjacent ranges.
class RangeSet {
 public:
  RangeSet() = default;
  RangeSet(std::initializer_list<Range> ranges);

  /// Returns the number of values that were not yet in the set.
  uint64_t insert(Range range);
  void insert_value(uint64_t value) { insert(Range::from_value(value)); }
  void insert_all(const RangeSet& other);
  void erase(Range range);
  void erase_all(const RangeSet& other);
  void clear() { ranges_.clear(); }

  bool empty() const { return ranges_.empty(); }
  bool contains(Range range) const { return find_first_gap(range).empty(); }
  bool contains_value(uint64_t value) const { return contains(Range::from_value(value)); }
  /// Number of values of the set inside `bounds`.
  uint64_t count_values(Range bounds = {0, kMaxOffset}) const;
  /// One past the highest value, or 0 if the set is empty.
  uint64_t get_upper_bound() const { return empty() ? 0 : ranges_.back().end; }
  /// The lowest value at or above `from` that is not in the set.
  uint64_t get_contiguous_end(uint64_t from) const;
  /// The first maximal subrange of `bounds` that is in the set, or an empty range.
  Range find_first_overlap(Range bounds) const;
  /// The first maximal subrange of `bounds` that is not in the set, or an empty range.
  Range find_first_gap(Range bounds) const;

  const std::vector<Range>& get_ranges() const { return ranges_; }
  bool operator==(const RangeSet&) const = default;

 private:
  /// The first range whose end is above `value`.
  std::vector<Range>::const_iterator find_range_after(uint64_t value) const;

  std::vector<Range> ranges_;
};

}  // namespace treecast
