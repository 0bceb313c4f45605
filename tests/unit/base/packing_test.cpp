#include "base/packing.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace treecast {
namespace {

/// Rows of about 50 bytes. Every `omitted_interval`-th row is missing.
Bytes build_table(size_t row_count, size_t omitted_interval) {
  std::string text;
  for (size_t row = 1; row <= row_count; ++row) {
    if (row % omitted_interval != 0)
      text += fmt::format("node{:05}.rack.example.org,10.0.{:03}.{:03}:7400\n", row, row / 256, row % 256);
  }
  return {text.begin(), text.end()};
}

RC_GTEST_PROP(PackingTest, RestoresAnyInput, (const std::vector<Bytes>& pieces, const Bytes& prefix)) {
  Bytes base = prefix;
  Bytes input;
  for (const Bytes& piece : pieces) {
    base.insert(base.begin(), piece.begin(), piece.end());
    for (size_t count = piece.size() % 3; count > 0; --count) input.insert(input.end(), piece.begin(), piece.end());
  }
  for (const Bytes& packed : {pack_bytes(input, base), pack_bytes(input, {})}) {
    RC_ASSERT(packed.size() < compute_packed_size_bound(input.size()));
    RC_ASSERT(unpack_bytes(packed, base, input.size()) == input);
  }
}

RC_GTEST_PROP(PackingTest, DamagedInputYieldsTheExpectedSizeOrNothing, (uint8_t value)) {
  const Bytes base = build_table(20, 7);
  const Bytes input = build_table(20, 3);
  Bytes packed = pack_bytes(input, base);
  packed[*rc::gen::inRange<size_t>(0, packed.size())] = value;
  RC_ASSERT(unpack_bytes(packed, base, input.size()).value_or(input).size() == input.size());
}

TEST(PackingTest, RejectsMalformedSequences) {
  const Bytes base{7, 8};
  EXPECT_EQ(unpack_bytes(Bytes{3, 9, 3, 4}, base, 5), (Bytes{9, 7, 8, 9, 7}));
  EXPECT_FALSE(unpack_bytes(Bytes{3, 9, 4, 4}, base, 5)) << "the distance reaches before the base";
  EXPECT_FALSE(unpack_bytes(Bytes{2, 9, 4}, base, 5)) << "no distance is set";
  EXPECT_FALSE(unpack_bytes(Bytes{3, 9, 3, 4}, base, 4)) << "the output is too long";
  EXPECT_FALSE(unpack_bytes(Bytes{3, 9, 3, 4}, base, 6)) << "the output is too short";
  EXPECT_FALSE(unpack_bytes(Bytes{8, 9}, base, 4)) << "the literal is truncated";
}

TEST(PackingTest, SizeFollowsTheDifferenceFromTheBase) {
  const Bytes base = build_table(10'000, 1'000);
  const Bytes input = build_table(10'000, 999);
  EXPECT_LT(pack_bytes(input, {}).size(), input.size() / 5);
  const Bytes difference = pack_bytes(input, base);
  EXPECT_LT(difference.size(), 20 * 100U);
  EXPECT_EQ(unpack_bytes(difference, base, input.size()), input);
}

}  // namespace
}  // namespace treecast
