// The first input byte selects the segment size. The rest is parsed twice: as it is, and sealed by a peer that holds
// the key, with the input's record headers.

#include "../harness.h"
#include "net/tcp/record_codec.h"

namespace treecast::fuzz {
namespace {

constexpr AesKey kSecret{};
constexpr size_t kSizesSize = kTcpRecordHeaderSize - kGcmTagSize;

std::vector<Record> parse_records(ByteView input, size_t segment_size) {
  RecordParser parser(kSecret);
  std::vector<Record> records;
  for (size_t offset = 0; offset < input.size(); offset += segment_size) {
    if (!parser.append_input(input.subspan(offset, std::min(segment_size, input.size() - offset)), records)) break;
  }
  return records;
}

}  // namespace

std::vector<Bytes> generate_seeds() { return {{7, 1, 0, 0, 0, 2, 0, 0, 0, 'm', 'p', 'p', 0, 0, 0, 0, 0, 0, 0, 0}}; }

void check_input(ByteView input) {
  if (input.empty()) return;
  const size_t segment_size = input[0] + 1;
  input = input.subspan(1);
  TREECAST_CHECK(parse_records(input, segment_size).empty());

  SessionCipher cipher(kSecret);
  uint64_t number = kFirstRecordMessageNumber;
  Bytes stream;
  const auto seal_input = [&](size_t size) {
    stream.insert(stream.end(), input.data(), input.data() + size);
    stream.resize(stream.size() + kGcmTagSize);
    cipher.seal_in_place(number++, {}, MutableByteView(stream).last(size + kGcmTagSize));
    input = input.subspan(size);
  };
  std::vector<ByteView> expected_bodies;
  while (input.size() >= kSizesSize) {
    const uint64_t message_size = load_little_endian<uint32_t>(input.data());
    const uint64_t size = message_size + load_little_endian<uint32_t>(&input[sizeof(uint32_t)]);
    seal_input(kSizesSize);
    if (size > input.size() || message_size > kMaxRecordMessageSize || size - message_size > kMaxRecordPayloadSize)
      break;
    expected_bodies.push_back(input.first(size));
    seal_input(size);
  }
  const std::vector<Record> records = parse_records(stream, segment_size);
  TREECAST_CHECK(std::ranges::equal(records, expected_bodies, [](const Record& record, ByteView expected_body) {
    Bytes body = record.message;
    for (const auto& piece : record.payload.pieces) body.insert(body.end(), piece.bytes.begin(), piece.bytes.end());
    return std::ranges::equal(body, expected_body);
  }));
}

}  // namespace treecast::fuzz
