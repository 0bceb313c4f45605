#include "storage/log/frame_builder.h"

#include "crypto/sha256.h"
#include "storage/log/trailer.h"

namespace treecast {
namespace {

constexpr size_t kHashLaneCount = 16;
constexpr size_t kMinSplitSize = 32 * kKiB;

/// Equal chunks keep all lanes of multi-buffer SHA-256 busy (journal/stream-spool.md).
size_t select_stream_chunk_count(size_t payload_size) {
  if (payload_size < kMinSplitSize) return 1;
  return payload_size <= kHashLaneCount * kMaxMultiBufferInputSize ? kHashLaneCount : kMaxStreamChunkCount;
}

std::vector<Chunk> build_chunks(ByteView payload, size_t chunk_count) {
  std::vector<Chunk> chunks(chunk_count);
  for (size_t index = 0; index < chunk_count; ++index) {
    chunks[index].size = static_cast<uint32_t>((payload.size() + index) / chunk_count);
  }
  hash_chunks(payload, chunks);
  return chunks;
}

}  // namespace

uint64_t FrameBuilder::get_max_chained_frame_size() const {
  return compute_header_size(select_stream_chunk_count(max_payload_size), true) + max_payload_size;
}

Bytes FrameBuilder::build_frames(FrameKind kind, ByteView payload, LogPosition& position, Digest* checksum) const {
  Bytes frames;
  const size_t max_header_size = get_max_chained_frame_size() - max_payload_size;
  frames.reserve(payload.size() + (payload.size() / max_payload_size + 1) * max_header_size);
  while (!payload.empty()) {
    const ByteView part = payload.first(std::min<size_t>(payload.size(), max_payload_size));
    payload = payload.subspan(part.size());
    const Bytes header = build_header(kind, part, payload.empty(), position, checksum);
    frames.insert(frames.end(), header.begin(), header.end());
    frames.insert(frames.end(), part.begin(), part.end());
  }
  return frames;
}

Bytes FrameBuilder::build_header(FrameKind kind, ByteView payload, bool is_last, LogPosition& position,
                                 Digest* checksum) const {
  const bool is_stream_content = checksum && kind == FrameKind::kContent;
  const size_t chunk_count = is_stream_content ? select_stream_chunk_count(payload.size()) : 1;
  const FrameHeader header{.kind = kind,
                           .is_section_end = kind != FrameKind::kContent && is_last,
                           .log_offset = position.log_offset,
                           .content_offset = position.content_offset,
                           .chunks = build_chunks(payload, chunk_count),
                           .previous_checksum = checksum ? std::optional(*checksum) : std::nullopt,
                           .run_id = checksum ? run_id : 0};
  if (checksum) *checksum = extend_checksum(*checksum, header);
  position = get_end_position(header);
  return sign_frame_header(header, transfer_id, signer);
}

}  // namespace treecast
