#include "storage/log/frame_builder.h"

#include "crypto/sha256.h"
#include "storage/log/trailer.h"

namespace treecast {

Bytes FrameBuilder::build_frames(FrameKind kind, ByteView payload, LogPosition& position, Digest* checksum) const {
  Bytes frames;
  frames.reserve(payload.size() + (payload.size() / max_payload_size + 1) * compute_header_size(1, true));
  while (!payload.empty()) {
    const ByteView part = payload.first(std::min<size_t>(payload.size(), max_payload_size));
    payload = payload.subspan(part.size());
    const FrameHeader header{.kind = kind,
                             .is_section_end = kind != FrameKind::kContent && payload.empty(),
                             .log_offset = position.log_offset,
                             .content_offset = position.content_offset,
                             .chunks = {{static_cast<uint32_t>(part.size()), compute_sha256(part)}},
                             .previous_checksum = checksum ? std::optional(*checksum) : std::nullopt,
                             .run_id = checksum ? run_id : 0};
    if (checksum) *checksum = extend_checksum(*checksum, header);
    const Bytes header_bytes = sign_frame_header(header, transfer_id, signer);
    frames.insert(frames.end(), header_bytes.begin(), header_bytes.end());
    frames.insert(frames.end(), part.begin(), part.end());
    position = get_end_position(header);
  }
  return frames;
}

}  // namespace treecast
