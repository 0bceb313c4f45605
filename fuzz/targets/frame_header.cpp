#include "../harness.h"
#include "storage/log/frame_builder.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() {
  const Signer signer(SigningSeed{});
  const FrameBuilder builder{1, signer};
  LogPosition position;
  return {builder.build_frames(FrameKind::kRoster, Bytes(20), position),
          builder.build_frames(FrameKind::kContent, Bytes(100), position)};
}

void check_input(ByteView input) {
  const std::optional<FrameHeader> header = decode_frame_header(input);
  if (!header) return;
  TREECAST_CHECK(decode_header_size(input) == header->get_header_size() && header->get_header_size() <= input.size());
  TREECAST_CHECK(header->get_payload_size() > 0 && header->get_payload_size() <= kMaxFramePayloadSize);
  TREECAST_CHECK(header->get_log_end() > header->log_offset);
  const ByteView payload = input.subspan(header->get_header_size());
  TREECAST_CHECK(!verify_frame_payload(*header, payload) || payload.size() == header->get_payload_size());
}

}  // namespace treecast::fuzz
