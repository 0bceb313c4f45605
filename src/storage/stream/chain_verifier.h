#pragma once

#include "storage/stream/spool.h"

namespace treecast {

/// Checks that a stream's frames continue the spooled ones. Signatures cannot: a sender whose state was restored from
/// a backup signs other frames for the same offsets.
class ChainVerifier {
 public:
  /// `header` has a valid signature. Throws VersionConflictError if it follows other frames than those in `spool`.
  /// Reads the spool unless the previous call passed the preceding frame; passes if that frame is damaged.
  void verify_frame(const Spool& spool, const FrameHeader& header);
  /// Continues after `header`, whose chain the caller has verified.
  void advance_past(const FrameHeader& header);

 private:
  Offset end_ = 0;
  std::optional<Digest> checksum_;  ///< Of the frames below end_.
};

}  // namespace treecast
