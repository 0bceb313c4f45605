#include "protocol/reuse_map.h"

#include <gtest/gtest.h>

#include <random>

namespace treecast {
namespace {

ReuseMap draw_map() {
  std::mt19937 random(1);
  ReuseMap map;
  while (map.get_end() < 400) {
    const Offset begin = map.get_end() + random() % 4;
    map.append_range({begin, begin + random() % 9});
  }
  return map;
}

TEST(ReuseMapTest, DistancesMatchACountOfSingleBytes) {
  const ReuseMap map = draw_map();
  for (Offset begin = 0; begin < 450; ++begin) {
    uint64_t size = 0;
    for (Offset end = begin; end < 450; ++end) {
      ASSERT_EQ(map.count_transmitted({begin, end}), size);
      if (map.get_ranges().contains_value(end)) continue;
      ASSERT_EQ(map.advance_offset(begin, size++), end);
    }
  }
}

TEST(ReuseMapTest, SmallSkipsCopyTheMap) {
  const ReuseMap map = draw_map();
  ReuseMap copy;
  while (copy.get_end() < map.get_end()) {
    const Skip skip = map.build_skip(copy.get_end(), 10);
    ASSERT_LE(skip.ranges.get_ranges().size(), 5);
    ASSERT_TRUE(copy.apply_skip(skip));
    ASSERT_FALSE(copy.apply_skip(skip));
  }
  EXPECT_EQ(copy.get_ranges(), map.get_ranges());
}

TEST(ReuseMapTest, LostSkipIsNoBacklog) {
  ReuseMap map;
  ASSERT_TRUE(map.apply_skip({{{10, 100}}, 0}));
  EXPECT_FALSE(map.apply_skip({{{210, 300}}, 200}));
  EXPECT_EQ(map.get_end(), 100);
  EXPECT_EQ(map.count_transmitted({0, 305}), 15);
  ASSERT_TRUE(map.apply_skip({{{110, 200}, {210, 300}}, 100}));
  EXPECT_EQ(map.count_transmitted({0, 305}), 35);
}

}  // namespace
}  // namespace treecast
