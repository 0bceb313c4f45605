#include "storage/replica/partial_frame_checker.h"

#include <utility>

#include "crypto/sha256.h"
#include "storage/replica/chunk_check.h"

namespace treecast {
namespace {

constexpr Duration kCheckDelay = 1s;

}  // namespace

TimePoint PartialFrameChecker::poll(TimePoint now) {
  const PendingFrame* const frame = frames_.find_first_frame(FrameStage::kIncomplete);
  if (!frame || window_.get_received().contains(frame->range)) return kInfiniteFuture;
  if (std::exchange(frame_begin_, frame->range.begin) != frame->range.begin) check_time_ = now + kCheckDelay;
  if (now < check_time_) return check_time_;
  std::vector<std::pair<Range, Digest>> chunks;
  visit_chunks(frame->header, window_.get_stored(), [&](size_t index, Range range) {
    if (window_.is_resident(range) && !window_.get_available().contains(range))
      chunks.emplace_back(range, frame->header.chunks[index].digest);
  });
  bool has_discarded = false;
  for (const auto& [range, digest] : chunks) {
    Bytes bytes(range.size());
    window_.read(range.begin, bytes);
    const bool is_intact = compute_sha256(bytes) == digest;
    is_intact ? window_.expose_stored(range) : window_.discard(range);
    has_discarded |= !is_intact;
  }
  check_time_ = now + kCheckDelay;
  if (has_discarded) discard_handler_();
  return kInfiniteFuture;
}

}  // namespace treecast
