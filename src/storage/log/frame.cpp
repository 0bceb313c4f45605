#include "storage/log/frame.h"

#include "base/check.h"
#include "crypto/sha256.h"

namespace treecast {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr uint8_t kSectionEndFlag = 1;
constexpr uint8_t kChainedFlag = 2;
constexpr std::string_view kSignatureContext = "treecast frame 1";

/// `unsigned_header` is an encoded header without its signature.
Bytes build_signed_message(TransferId transfer_id, ByteView unsigned_header) {
  Bytes message;
  Encoder{message}(Fixed{transfer_id}, compute_sha256(unsigned_header));
  return message;
}

}  // namespace

uint64_t FrameHeader::get_payload_size() const {
  uint64_t size = 0;
  for (const Chunk& chunk : chunks) size += chunk.size;
  return size;
}

uint16_t decode_chunk_count(ByteView bytes) { return load_little_endian<uint16_t>(&bytes[3]); }

std::optional<size_t> decode_header_size(ByteView bytes) {
  if (bytes.size() < kFramePrefixSize || bytes[0] != kFormatVersion) return std::nullopt;
  if (bytes[1] > static_cast<uint8_t>(FrameKind::kMaxValue)) return std::nullopt;
  if (bytes[2] > (kSectionEndFlag | kChainedFlag)) return std::nullopt;
  const uint16_t chunk_count = decode_chunk_count(bytes);
  if (chunk_count == 0 || chunk_count > kMaxFrameChunkCount) return std::nullopt;
  return compute_header_size(chunk_count, (bytes[2] & kChainedFlag) != 0);
}

std::optional<FrameHeader> decode_frame_header(ByteView bytes) {
  const std::optional<size_t> header_size = decode_header_size(bytes);
  if (!header_size || bytes.size() < *header_size) return std::nullopt;
  FrameHeader header;
  uint8_t flags = 0;
  uint16_t chunk_count = 0;
  Decoder decoder(bytes.subspan(sizeof(kFormatVersion)));
  decoder(header.kind, flags, Fixed{chunk_count}, Fixed{header.log_offset}, Fixed{header.content_offset});
  header.is_section_end = (flags & kSectionEndFlag) != 0;
  header.chunks.resize(chunk_count);
  for (Chunk& chunk : header.chunks) {
    decoder(chunk);
    if (chunk.size == 0) return std::nullopt;
  }
  if ((flags & kChainedFlag) != 0) decoder(header.previous_checksum.emplace(), Fixed{header.run_id});
  if (header.get_payload_size() > kMaxFramePayloadSize) return std::nullopt;
  if (header.log_offset > kMaxOffset - kMaxFrameSize || header.content_offset > header.log_offset) return std::nullopt;
  if (header.kind == FrameKind::kContent && header.is_section_end) return std::nullopt;
  return header;
}

std::optional<FrameHeader> verify_frame_header(ByteView bytes, TransferId transfer_id, Offset log_offset,
                                               const Verifier& verifier) {
  std::optional<FrameHeader> header = decode_frame_header(bytes);
  if (!header || header->log_offset != log_offset) return std::nullopt;
  const size_t unsigned_size = header->get_header_size() - sizeof(Signature);
  Signature signature;
  std::copy_n(&bytes[unsigned_size], signature.size(), signature.begin());
  const Bytes message = build_signed_message(transfer_id, bytes.first(unsigned_size));
  if (!verifier.verify_at_offset(log_offset, kSignatureContext, message, signature)) return std::nullopt;
  return header;
}

bool verify_frame_payload(const FrameHeader& header, ByteView payload) {
  if (payload.size() != header.get_payload_size()) return false;
  std::vector<Chunk> chunks = header.chunks;
  hash_chunks(payload, chunks);
  return chunks == header.chunks;
}

std::optional<FrameHeader> find_intact_header(ByteView bytes, TransferId transfer_id, Offset log_offset,
                                              const Verifier& verifier) {
  for (; !bytes.empty(); bytes = bytes.subspan(1), ++log_offset) {
    std::optional<FrameHeader> header = verify_frame_header(bytes, transfer_id, log_offset, verifier);
    if (header && header->get_log_end() - log_offset <= bytes.size() &&
        verify_frame_payload(*header, bytes.subspan(header->get_header_size(), header->get_payload_size()))) {
      return header;
    }
  }
  return std::nullopt;
}

void hash_chunks(ByteView payload, std::span<Chunk> chunks) {
  std::vector<ByteView> inputs;
  inputs.reserve(chunks.size());
  for (const Chunk& chunk : chunks) {
    TREECAST_CHECK(chunk.size <= payload.size());
    inputs.push_back(payload.first(chunk.size));
    payload = payload.subspan(chunk.size);
  }
  TREECAST_CHECK(payload.empty());
  const std::vector<Digest> digests = compute_sha256_batch(inputs);
  for (size_t index = 0; index < chunks.size(); ++index) chunks[index].digest = digests[index];
}

Bytes sign_frame_header(const FrameHeader& header, TransferId transfer_id, const Signer& signer) {
  TREECAST_CHECK(!header.chunks.empty() && header.chunks.size() <= kMaxFrameChunkCount);
  const auto chunk_count = static_cast<uint16_t>(header.chunks.size());
  const auto flags = static_cast<uint8_t>((header.is_section_end ? kSectionEndFlag : 0) |
                                          (header.previous_checksum ? kChainedFlag : 0));
  Bytes bytes;
  bytes.reserve(header.get_header_size());
  Encoder encoder(bytes);
  encoder(kFormatVersion, header.kind, flags, Fixed{chunk_count}, Fixed{header.log_offset},
          Fixed{header.content_offset});
  for (const Chunk& chunk : header.chunks) encoder(chunk);
  if (header.previous_checksum) encoder(*header.previous_checksum, Fixed{header.run_id});
  encoder(signer.sign(kSignatureContext, build_signed_message(transfer_id, bytes)));
  return bytes;
}

}  // namespace treecast
