#include "wire/data_packet.h"

#include "base/codec.h"

namespace treecast {
namespace {

// A control message starts with the tag of its first field, which is below kDataFlag.
constexpr uint8_t kDataFlag = 0x80;
constexpr uint8_t kGroupFlag = 0x40;

}  // namespace

void encode_data_header(const DataHeader& header, std::span<uint8_t, kDataHeaderSize> output) {
  output[0] = kDataFlag | (header.is_from_group ? kGroupFlag : 0) | header.path_tag;
  store_little_endian(header.transfer_tag, &output[1]);
  store_little_endian(header.timestamp, &output[5]);
  store_little_endian(header.offset, &output[9]);
  store_little_endian(header.path_count, &output[17]);
}

std::optional<DataHeader> decode_data_header(ByteView plaintext) {
  if (plaintext.size() < kDataHeaderSize || (plaintext[0] & kDataFlag) == 0) return std::nullopt;
  const DataHeader header{.is_from_group = (plaintext[0] & kGroupFlag) != 0,
                          .path_tag = static_cast<uint8_t>(plaintext[0] % kPathTagCount),
                          .transfer_tag = load_little_endian<uint32_t>(&plaintext[1]),
                          .timestamp = load_little_endian<Timestamp>(&plaintext[5]),
                          .offset = load_little_endian<Offset>(&plaintext[9]),
                          .path_count = load_little_endian<PathCount>(&plaintext[17])};
  if (header.offset >= kMaxOffset) return std::nullopt;
  return header;
}

}  // namespace treecast
