#include "base/non_temporal_copy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace treecast {
namespace {

TEST(NonTemporalCopy, CopiesExactlyTheInputAtEveryAlignment) {
  Bytes source(5'000);
  std::ranges::generate(source, std::mt19937(1));
  for (size_t offset = 0; offset < 130; ++offset) {
    for (const size_t size : {offset, 4'096 + 3 * offset}) {
      const ByteView input = ByteView(source).subspan(offset / 2, size);
      Bytes expected(source.size());
      Bytes output(source.size());
      std::ranges::copy(input, &expected[offset]);
      copy_non_temporal(input, &output[offset]);
      ASSERT_EQ(output, expected);
    }
  }
}

}  // namespace
}  // namespace treecast
