#include "storage/log/trailer.h"

#include "crypto/sha256.h"

namespace treecast {

Digest extend_checksum(const Digest& checksum, const FrameHeader& header) {
  if (header.kind != FrameKind::kManifest && header.kind != FrameKind::kContent) return checksum;
  Bytes input;
  Encoder{input}(checksum, header.kind, header.chunks);
  return compute_sha256(input);
}

std::optional<Digest> compute_chained_checksum(const FrameHeader& header) {
  if (!header.previous_checksum) return std::nullopt;
  return extend_checksum(*header.previous_checksum, header);
}

}  // namespace treecast
