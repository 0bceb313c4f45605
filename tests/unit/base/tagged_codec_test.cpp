#include "base/tagged_codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace treecast {
namespace {

struct TaggedRecord {
  uint16_t number = 5;
  uint32_t token = 0;
  std::vector<std::string> names;
  std::optional<Range> range;
  std::variant<bool, Range> body;
  std::vector<uint64_t> times;
  Address address;
  RangeSet offsets;
  int64_t difference = 0;

  bool operator==(const TaggedRecord&) const = default;
  void visit_fields(auto& visit) {
    visit(number, kRetiredField, Fixed{token}, names, range, body, times, address, offsets, difference);
  }
};

TaggedRecord generate_record() {
  using rc::gen::arbitrary;
  TaggedRecord record{*arbitrary<uint16_t>(), *arbitrary<uint32_t>(), *arbitrary<std::vector<std::string>>()};
  if (*arbitrary<bool>()) record.range = Range{*arbitrary<bool>(), *arbitrary<bool>()};
  if (*arbitrary<bool>()) record.body = Range{0, *arbitrary<bool>()};
  record.times = *arbitrary<std::vector<uint64_t>>();
  record.address = *Address::parse_ip(*rc::gen::element<std::string>("::", "::1", "127.0.0.1"), *arbitrary<uint16_t>());
  for (const uint32_t value : *arbitrary<std::vector<uint32_t>>()) record.offsets.insert_value(value);
  record.difference = *arbitrary<int64_t>();
  return record;
}

TEST(TaggedCodecTest, WritesTheProtocolBuffersFormat) {
  const TaggedRecord record{300, 1, {"a", ""}, Range{}, true, {1, 2}, Address::from_ipv4(0x7f000001, 7), {{2, 5}}, -1};
  EXPECT_EQ(encode_tagged(record),
            (Bytes{0x08, 0xac, 2, 0x1d, 1,    0, 0,   0, 0x22, 1, 'a', 0x22, 0,    0x2a, 0, 0x32, 2, 0x08, 1,
                   0x3a, 2,    1, 2,    0x42, 6, 127, 0, 0,    1, 7,   0,    0x4a, 3,    1, 2,    3, 0x50, 1}));
}

TEST(TaggedCodecTest, MissingFieldIsZeroAndRetiredFieldIsSkipped) {
  EXPECT_EQ(decode_tagged<TaggedRecord>(Bytes{0x10, 9, 0x10, 9, 0x32, 2, 0x08, 0}), TaggedRecord{.number = 0});
}

TEST(TaggedCodecTest, RejectsMalformedFields) {
  EXPECT_EQ(decode_tagged<Range>(Bytes{0x08, 1, 0x10, 2}), (Range{1, 2}));
  for (const Bytes& bytes : {Bytes{0x10, 2, 0x08, 1}, {0x08, 1, 0x08, 1}, {0x0a, 0}, {0x08}, {0x1a, 5, 0}, {0x1b}}) {
    EXPECT_FALSE(decode_tagged<Range>(bytes));
  }
  EXPECT_FALSE(decode_tagged<TaggedRecord>(Bytes{0x08, 0x80, 0x80, 4, 0x32, 2, 0x08, 0}));
}

RC_GTEST_PROP(TaggedCodecTest, RoundTrips, ()) {
  const TaggedRecord record = generate_record();
  RC_ASSERT(decode_tagged<TaggedRecord>(encode_tagged(record)) == record);
}

RC_GTEST_PROP(TaggedCodecTest, DamagedInputFailsOrRoundTrips, (uint8_t byte)) {
  Bytes bytes = encode_tagged(generate_record());
  bytes[*rc::gen::inRange<size_t>(0, bytes.size())] = byte;
  if (const auto record = decode_tagged<TaggedRecord>(bytes)) {
    RC_ASSERT(decode_tagged<TaggedRecord>(encode_tagged(*record)) == record);
  }
}

}  // namespace
}  // namespace treecast
