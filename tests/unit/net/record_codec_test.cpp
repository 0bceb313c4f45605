#include "net/tcp/record_codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/codec.h"
#include "test_records.h"

namespace treecast {
namespace {

const AesKey kSecret{7};

Bytes seal_records(const std::vector<Record>& records) {
  RecordSealer sealer(kSecret);
  Bytes output;
  for (const Record& record : records) {
    output.resize(output.size() + get_sealed_size(record));
    sealer.seal_record(record, MutableByteView(output).last(get_sealed_size(record)));
  }
  return output;
}

RC_GTEST_PROP(RecordCodec, ParsesAnySegmentation, ()) {
  std::vector<Record> expected(*rc::gen::inRange(0, 6));
  for (Record& record : expected) {
    record = create_record(*rc::gen::inRange(0, 100), *rc::gen::inRange(0, 5000), *rc::gen::arbitrary<uint8_t>());
  }
  const Bytes input = seal_records(expected);
  RecordParser parser(kSecret);
  std::vector<Record> records;
  for (ByteView remaining = input; !remaining.empty();) {
    const size_t size = *rc::gen::inRange<size_t>(1, remaining.size() + 1);
    RC_ASSERT(parser.append_input(remaining.first(size), records));
    remaining = remaining.subspan(size);
  }
  RC_ASSERT(std::ranges::equal(records, expected, is_same_record));
  RC_ASSERT(parser.get_missing_size() == kTcpRecordHeaderSize);
}

TEST(RecordCodec, RejectsEveryDamagedByte) {
  const Bytes input = seal_records({create_record(5, 40, 1)});
  for (size_t index = 0; index < input.size(); ++index) {
    Bytes damaged = input;
    damaged[index] ^= 1;
    std::vector<Record> records;
    EXPECT_FALSE(RecordParser(kSecret).append_input(damaged, records)) << index;
    EXPECT_TRUE(records.empty());
  }
}

TEST(RecordCodec, RejectsARepeatedRecord) {
  const Bytes input = seal_records({create_record(5, 40, 1)});
  RecordParser parser(kSecret);
  std::vector<Record> records;
  EXPECT_TRUE(parser.append_input(input, records));
  EXPECT_FALSE(parser.append_input(input, records));
  EXPECT_EQ(records.size(), 1);
}

TEST(RecordCodec, RejectsAnAuthenticHeaderBeyondTheSizeLimits) {
  const auto is_accepted = [](uint32_t message_size, uint32_t payload_size) {
    Bytes header;
    Encoder{header}(Fixed{message_size}, Fixed{payload_size}, GcmTag{});
    SessionCipher(kSecret).seal_in_place(kFirstRecordMessageNumber, {}, header);
    std::vector<Record> records;
    return RecordParser(kSecret).append_input(header, records);
  };
  EXPECT_TRUE(is_accepted(kMaxRecordMessageSize, kMaxRecordPayloadSize));
  EXPECT_FALSE(is_accepted(kMaxRecordMessageSize + 1, 0));
  EXPECT_FALSE(is_accepted(0, kMaxRecordPayloadSize + 1));
}

}  // namespace
}  // namespace treecast
