#include "../harness.h"
#include "wire/data_packet.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() {
  std::array<uint8_t, kDataHeaderSize> bytes{};
  encode_data_header({.path_tag = 3, .offset = 1000}, bytes);
  return {encode(bytes)};
}

void check_input(ByteView input) {
  const std::optional<DataHeader> header = decode_data_header(input);
  if (!header) return;
  std::array<uint8_t, kDataHeaderSize> bytes{};
  encode_data_header(*header, bytes);
  TREECAST_CHECK(as_text(input).starts_with(as_text(bytes)) && header->offset < kMaxOffset);
}

}  // namespace treecast::fuzz
