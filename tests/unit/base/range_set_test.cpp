#include "base/range_set.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <bitset>

namespace treecast {
namespace {

constexpr uint64_t kValueCount = 64;
using Model = std::bitset<kValueCount>;

/// Returns a short, long, empty or inverted range.
Range generate_range() {
  const auto value = rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint64_t>(0, kValueCount + 1));
  const uint64_t begin = *value;
  return {begin, *rc::gen::arbitrary<bool>() ? *value : std::min(begin + *value % 4, kValueCount)};
}

/// Returns the maximal subranges of `bounds` in which the model has `value`.
std::vector<Range> find_runs(const Model& model, Range bounds, bool value) {
  std::vector<Range> runs;
  for (uint64_t index = bounds.begin; index < bounds.end; ++index) {
    if (model[index] != value) continue;
    if (runs.empty() || runs.back().end != index) runs.push_back({index, index});
    ++runs.back().end;
  }
  return runs;
}

void check_queries(const RangeSet& set, const Model& model, Range bounds) {
  const std::vector<Range> overlaps = find_runs(model, bounds, true);
  const std::vector<Range> gaps = find_runs(model, bounds, false);
  RC_ASSERT(
      (overlaps.empty() ? set.find_first_overlap(bounds).empty() : set.find_first_overlap(bounds) == overlaps[0]));
  RC_ASSERT((gaps.empty() ? set.find_first_gap(bounds).empty() : set.find_first_gap(bounds) == gaps[0]));
  RC_ASSERT(set.contains(bounds) == gaps.empty());
  uint64_t value_count = 0;
  for (const Range overlap : overlaps) value_count += overlap.size();
  RC_ASSERT(set.count_values(bounds) == value_count);
  uint64_t contiguous_end = bounds.begin;
  while (contiguous_end < kValueCount && model[contiguous_end]) ++contiguous_end;
  RC_ASSERT(set.get_contiguous_end(bounds.begin) == contiguous_end);
}

RC_GTEST_PROP(RangeSet, MatchesABitSet, (const std::vector<bool>& operations)) {
  RangeSet set;
  Model model;
  for (const bool is_insertion : operations) {
    const Range range = generate_range();
    const size_t previous_count = model.count();
    for (uint64_t index = range.begin; index < range.end; ++index) model[index] = is_insertion;
    if (is_insertion) {
      RC_ASSERT(set.insert(range) == model.count() - previous_count);
    } else {
      set.erase(range);
    }
    RC_ASSERT(set.get_ranges() == find_runs(model, {0, kValueCount}, true));
    check_queries(set, model, generate_range());
  }
}

TEST(RangeSet, ComputesUnionAndDifference) {
  RangeSet set{{0, 5}, {20, 30}};
  set.insert_all({{5, 10}, {40, 50}});
  EXPECT_EQ(set, (RangeSet{{0, 10}, {20, 30}, {40, 50}}));
  set.erase_all({{2, 4}, {25, 45}});
  EXPECT_EQ(set, (RangeSet{{0, 2}, {4, 10}, {20, 25}, {45, 50}}));
}

TEST(RangeSet, HoldsTheHighestOffset) {
  RangeSet set;
  EXPECT_EQ(set.get_upper_bound(), 0U);
  set.insert_value(kMaxOffset - 1);
  EXPECT_TRUE(set.contains_value(kMaxOffset - 1));
  EXPECT_EQ(set.get_upper_bound(), kMaxOffset);
  EXPECT_EQ(set.insert({0, kMaxOffset}), kMaxOffset - 1);
}

}  // namespace
}  // namespace treecast
