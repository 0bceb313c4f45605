#include "storage/stream/chain_verifier.h"

#include <fmt/format.h>

#include "storage/common/frame_sink.h"
#include "storage/log/trailer.h"

namespace treecast {

void ChainVerifier::verify_frame(const Spool& spool, const FrameHeader& header) {
  const std::optional<Digest> expected = header.log_offset == end_ ? checksum_ : spool.load_checksum(header.log_offset);
  if (expected && header.previous_checksum != expected) {
    throw VersionConflictError(
        fmt::format("the stored stream differs from the sender's below offset {}, as after a restore of --state-dir "
                    "from a backup; start a new stream",
                    header.content_offset));
  }
  advance_past(header);
}

void ChainVerifier::advance_past(const FrameHeader& header) {
  end_ = header.get_log_end();
  checksum_ = compute_chained_checksum(header);
}

}  // namespace treecast
