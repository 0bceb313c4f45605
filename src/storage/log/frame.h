#pragma once

// The frames that make up a log. docs/log-format.md has the layout.

#include <optional>

#include "wire/announcement.h"

namespace treecast {

/// Consecutive frames of one kind form a section. Sections appear in this order. Only release 0.1.0 wrote kRoster.
enum class FrameKind : uint8_t { kRoster, kManifest, kContent, kTrailer, kMaxValue = kTrailer };

/// The first bytes of a header, which determine its size.
constexpr size_t kFramePrefixSize = 5;
constexpr uint32_t kMaxFramePayloadSize = kMiB;
constexpr uint32_t kMaxFrameChunkCount = 1024;

constexpr size_t compute_header_size(size_t chunk_count, bool is_chained = false) {
  return kFramePrefixSize + 2 * sizeof(uint64_t) + chunk_count * (sizeof(uint32_t) + sizeof(Digest)) +
         (is_chained ? sizeof(Digest) + sizeof(uint64_t) : 0) + sizeof(Signature);
}
constexpr size_t kMaxFrameSize = compute_header_size(kMaxFrameChunkCount, true) + kMaxFramePayloadSize;

/// The sender's framing parameters. Receivers accept any frame within the format's limits.
struct FrameParameters {
  uint32_t max_payload_size = kMaxFramePayloadSize;
  /// A dataset's chunks are at most four times as long, which must not exceed max_payload_size. At least 4.
  uint32_t average_chunk_size = 16 * kKiB;

  void visit_fields(auto& visit) { visit(max_payload_size, average_chunk_size); }
};

/// A part of a frame's payload. In a dataset's content frames, a chunk lies within one file.
struct Chunk {
  uint32_t size = 0;  ///< Never zero.
  Digest digest{};

  bool operator==(const Chunk&) const = default;
  void visit_fields(auto& visit) { visit(Fixed{size}, digest); }
};

struct FrameHeader {
  FrameKind kind = FrameKind::kContent;
  bool is_section_end = false;  ///< Set on the last frame of the manifest and the trailer; never on content.
  Offset log_offset = 0;        ///< Of the header's first byte.
  uint64_t content_offset = 0;  ///< The number of content bytes in all earlier frames.
  std::vector<Chunk> chunks;    ///< At least one. Their concatenation is the payload.
  /// Set on a stream's content and trailer frames: the checksum of all earlier frames (see extend_checksum).
  std::optional<Digest> previous_checksum;
  /// Identifies the sender run that produced a chained frame. Other frames do not encode it, and have 0.
  uint64_t run_id = 0;

  size_t get_header_size() const { return compute_header_size(chunks.size(), previous_checksum.has_value()); }
  uint64_t get_payload_size() const;
  Offset get_payload_offset() const { return log_offset + get_header_size(); }
  /// The log_offset of the next frame.
  Offset get_log_end() const { return get_payload_offset() + get_payload_size(); }
  /// The content_offset of the next frame.
  uint64_t get_content_end() const { return content_offset + (kind == FrameKind::kContent ? get_payload_size() : 0); }

  bool operator==(const FrameHeader&) const = default;
};

/// Returns the unvalidated chunk count of a header. `bytes` has at least kFramePrefixSize bytes.
uint16_t decode_chunk_count(ByteView bytes);

/// Returns the size of the header that `bytes` starts with, or nullopt if the first kFramePrefixSize bytes are
/// missing or malformed.
[[nodiscard]] std::optional<size_t> decode_header_size(ByteView bytes);

/// Decodes the header that `bytes` starts with, without checking its signature.
[[nodiscard]] std::optional<FrameHeader> decode_frame_header(ByteView bytes);

/// Decodes the header that `bytes` starts with, and checks that it was signed for `log_offset` of `transfer_id`.
[[nodiscard]] std::optional<FrameHeader> verify_frame_header(ByteView bytes, TransferId transfer_id, Offset log_offset,
                                                             const Verifier& verifier);

/// True if `payload` has the header's payload size and every chunk has its digest.
[[nodiscard]] bool verify_frame_payload(const FrameHeader& header, ByteView payload);

/// Returns the header of the first whole, valid frame in `bytes`, which begin at any `log_offset` of `transfer_id`.
[[nodiscard]] std::optional<FrameHeader> find_intact_header(ByteView bytes, TransferId transfer_id, Offset log_offset,
                                                            const Verifier& verifier);

/// Sets the digest of each of `chunks`, whose sizes add up to the size of `payload`.
void hash_chunks(ByteView payload, std::span<Chunk> chunks);

/// Returns the encoded header, signature included.
Bytes sign_frame_header(const FrameHeader& header, TransferId transfer_id, const Signer& signer);

}  // namespace treecast
