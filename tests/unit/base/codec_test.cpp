#include "base/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/address.h"

namespace treecast {
namespace {

enum class Kind : uint8_t { kFirst, kSecond, kMaxValue = kSecond };

struct Record {
  uint64_t number = 0;
  uint32_t token = 0;
  Kind kind = Kind::kFirst;
  std::vector<std::string> names;
  std::optional<Address> address;
  std::variant<bool, Bytes> body;
  RangeSet offsets;

  bool operator==(const Record&) const = default;
  void visit_fields(auto& visit) { visit(number, Fixed{token}, kind, names, address, body, offsets); }
};

Record generate_record() {
  using rc::gen::arbitrary;
  Record record{*arbitrary<uint64_t>(), *arbitrary<uint32_t>(), *rc::gen::element(Kind::kFirst, Kind::kSecond),
                *rc::gen::scale(0.1, arbitrary<std::vector<std::string>>())};
  if (*arbitrary<bool>()) record.address = Address::from_ipv4(*arbitrary<uint32_t>(), *arbitrary<uint16_t>());
  if (*arbitrary<bool>()) record.body = *arbitrary<Bytes>();
  for (const uint8_t value : *arbitrary<Bytes>()) record.offsets.insert_value(value);
  return record;
}

TEST(Codec, EncodingIsStable) {
  const Record record{300, 0x01020304, Kind::kSecond, {"a"}, std::nullopt, Bytes{7}, {{2, 5}, {9, 10}}};
  EXPECT_EQ(encode(record), (Bytes{0xac, 2, 4, 3, 2, 1, 1, 1, 1, 'a', 0, 1, 1, 7, 2, 2, 3, 4, 1}));
}

RC_GTEST_PROP(Codec, DecodesExactlyTheEncodedBytes, ()) {
  const Record record = generate_record();
  Bytes bytes = encode(record);
  RC_ASSERT(decode<Record>(bytes) == record);
  for (size_t size = 0; size < bytes.size(); ++size) RC_ASSERT(!decode<Record>(ByteView(bytes).first(size)));
  bytes.push_back(0);
  RC_ASSERT(!decode<Record>(bytes));
}

RC_GTEST_PROP(Codec, CorruptInputIsRejectedOrRoundTrips, (size_t index, uint8_t byte)) {
  Bytes bytes = encode(generate_record());
  bytes[index % bytes.size()] = byte;
  if (const auto record = decode<Record>(bytes)) RC_ASSERT(decode<Record>(encode(*record)) == record);
}

TEST(Codec, RejectsValuesOutsideTheirType) {
  EXPECT_EQ(decode<uint8_t>(encode(255U)), 255);
  EXPECT_FALSE(decode<uint8_t>(encode(256U)));
  EXPECT_FALSE(decode<bool>(Bytes{2}));
  EXPECT_FALSE(decode<Kind>(Bytes{2}));
  EXPECT_FALSE(decode<std::optional<bool>>(Bytes{2, 0}));
  EXPECT_FALSE((decode<std::variant<bool, Bytes>>(Bytes{2, 0})));
  Bytes widest = encode(UINT64_MAX);
  EXPECT_EQ(decode<uint64_t>(widest), UINT64_MAX);
  ++widest.back();
  EXPECT_FALSE(decode<uint64_t>(widest));
}

TEST(Codec, RejectsCountsLargerThanTheInput) {
  const Bytes count = encode(uint64_t{1} << 60);
  EXPECT_FALSE(decode<std::string>(count));
  EXPECT_FALSE(decode<std::vector<Record>>(count));
  EXPECT_FALSE(decode<RangeSet>(count));
}

TEST(Codec, RejectsRangesAboveTheMaximumOffset) {
  EXPECT_TRUE(decode<RangeSet>(encode(RangeSet{{1, kMaxOffset}})));
  EXPECT_FALSE(decode<RangeSet>(encode(RangeSet{{1, kMaxOffset + 1}})));
}

}  // namespace
}  // namespace treecast
