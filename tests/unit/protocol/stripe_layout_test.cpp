#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "generators.h"
#include "protocol/stripe_layout.h"

namespace treecast {
namespace {

StripeLayout generate_layout() {
  return StripeLayout({.run_size = generate_integer(1, 12), .plan = {.stripe_count = generate_integer(1, 9)}});
}

RC_GTEST_PROP(StripeLayoutTest, PositionsNumberEachStripeConsecutively, ()) {
  const StripeLayout layout = generate_layout();
  std::vector<uint64_t> byte_counts(layout.get_stripe_count());
  for (Offset offset = 0; offset < 300; ++offset) {
    for (StripeIndex other = 0; other < byte_counts.size(); ++other) {
      RC_ASSERT(layout.to_position(other, offset) == byte_counts[other]);
    }
    const StripeIndex stripe = layout.get_stripe(offset);
    RC_ASSERT(layout.to_offset(stripe, byte_counts[stripe]) == offset);
    RC_ASSERT(layout.get_run_end(offset) - offset - 1 < layout.get_run_size());
    RC_ASSERT(layout.get_stripe(layout.get_run_end(offset) - 1) == stripe);
    ++byte_counts[stripe];
  }
}

RC_GTEST_PROP(StripeLayoutTest, FirstMissingOffsetMatchesALinearSearch, ()) {
  const StripeLayout layout = generate_layout();
  RangeSet offsets;
  for (int count = 0; count < 4; ++count) offsets.insert({generate_integer(0, 200), generate_integer(0, 200)});
  const StripeIndex stripe = generate_integer(0, layout.get_stripe_count());
  const Offset from = generate_integer(0, 200);
  Offset expected = from;
  while (layout.get_stripe(expected) != stripe || offsets.contains_value(expected)) ++expected;
  RC_ASSERT(layout.find_first_missing(stripe, offsets, from) == expected);
}

}  // namespace
}  // namespace treecast
