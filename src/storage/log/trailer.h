#pragma once

#include "storage/log/frame.h"

namespace treecast {

/// The concatenated payload of the trailer frames, which end a log. Use encode() and decode<Trailer>().
struct Trailer {
  /// See extend_checksum. It is the sender's final_digest and a receiver's published_digest.
  Digest checksum{};
  /// The SHA-256 of each regular file, empty ones included, in manifest order. Only releases before 0.5.0
  /// wrote them, and only for a dataset.
  std::vector<Digest> file_digests;

  bool operator==(const Trailer&) const = default;
  void visit_fields(auto& visit) { visit(checksum, file_digests); }
};

/// A log's checksum is this function folded over its frames in log order, from an all-zero digest.
/// Roster and trailer frames leave `checksum` unchanged.
Digest extend_checksum(const Digest& checksum, const FrameHeader& header);

/// The checksum up to the end of a frame that has a previous_checksum; nullopt for other frames.
std::optional<Digest> compute_chained_checksum(const FrameHeader& header);

}  // namespace treecast
