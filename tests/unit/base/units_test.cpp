#include "base/units.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/bytes.h"
#include "usage_error_matcher.h"

namespace treecast {
namespace {

TEST(Units, ParsesEachQuantity) {
  EXPECT_EQ(parse_rate("400mbit"), Rate{400'000'000});
  EXPECT_EQ(parse_rate(" 2.5 Gbit "), Rate{2'500'000'000});
  EXPECT_EQ(parse_size("64MiB"), 64 * kMiB);
  EXPECT_EQ(parse_size("2GB"), 2'000'000'000U);
  EXPECT_EQ(parse_size("999999999999999"), 999'999'999'999'999U);
  EXPECT_EQ(parse_duration("500ms"), 500ms);
  EXPECT_EQ(parse_duration("15m"), 15min);
  EXPECT_EQ(parse_duration("0.29s"), 290ms);
  EXPECT_DOUBLE_EQ(parse_percentage("0.1%"), 0.001);
}

TEST(Units, AcceptsZeroWithoutAUnit) {
  EXPECT_TRUE(parse_rate("0").is_zero());
  EXPECT_EQ(parse_duration("0"), 0s);
  EXPECT_EQ(parse_percentage("0"), 0);
}

TEST(Units, ErrorNamesTheValueAndTheAcceptedForms) {
  EXPECT_USAGE_ERROR(parse_rate("400"), "invalid rate '400'");
  EXPECT_USAGE_ERROR(parse_rate("400MB"), "kbit, mbit, gbit");
  EXPECT_USAGE_ERROR(parse_duration("30"), "such as 30s");
  EXPECT_USAGE_ERROR(parse_percentage("0.5"), "invalid percentage '0.5'");
  for (const char* text : {"", "GB", "-1GB", "-0", "1,5GB", "1e3GB", "infGB", "nanGB", "0x10", "1GB1"}) {
    EXPECT_USAGE_ERROR(parse_size(text), "expected a non-negative number");
  }
}

TEST(Units, RejectsValuesOutOfRange) {
  EXPECT_USAGE_ERROR(parse_rate("11tbit"), "the maximum is 10tbit");
  EXPECT_USAGE_ERROR(parse_size("99999999999999999999999"), "the maximum is 1000TB");
  EXPECT_USAGE_ERROR(parse_duration("999999d"), "the maximum is 3650d");
  EXPECT_USAGE_ERROR(parse_percentage("100.1%"), "the maximum is 100%");
  EXPECT_USAGE_ERROR(parse_rate("0.1bit"), "the smallest nonzero value is 1bit");
}

TEST(Units, FormatsWithTheLargestUnit) {
  EXPECT_EQ(format_rate(Rate{400'000'000}), "400mbit");
  EXPECT_EQ(format_size(0), "0B");
  EXPECT_EQ(format_size(3'151'425'857), "3.15GB");
  EXPECT_EQ(format_duration(0s), "0s");
  EXPECT_EQ(format_duration(1500ms), "1.5s");
  EXPECT_EQ(format_percentage(0.07), "7%");
}

RC_GTEST_PROP(Units, FormattedSizeParsesToWithinOnePercent, (uint32_t size)) {
  RC_ASSERT(std::abs(static_cast<double>(parse_size(format_size(size))) - size) <= size * 0.01);
}

}  // namespace
}  // namespace treecast
