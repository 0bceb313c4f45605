#include "storage/replica/frame_table.h"

#include "base/check.h"

namespace treecast {

using enum FrameStage;

void FrameTable::set_seeded_content(std::shared_ptr<const SeededContent> content) {
  seeded_content_ = std::move(content);
  route_frames(kReuse, {0, kMaxOffset});
}

PendingFrame& FrameTable::add_frame(PendingFrame frame) {
  const Range range = frame.range;
  TREECAST_CHECK(ranges_.find_first_overlap(range).empty() && window_.get_verified().find_first_overlap(range).empty());
  ranges_.insert(range);
  PendingFrame& added = frames_.emplace(range.end, std::move(frame)).first->second;
  set_stage(added, kRunning);
  return added;
}

void FrameTable::remove_frame(PendingFrame& frame) {
  const Range range = frame.range;
  backlog_size_ -= frame.backlog_size;
  for (RangeSet* set : {&ranges_, &stage_ranges_[static_cast<size_t>(frame.stage)]}) set->erase(range);
  frames_.erase(range.end);
}

PendingFrame* FrameTable::find_frame(Offset offset) {
  const auto entry = frames_.upper_bound(offset);
  return entry != frames_.end() && entry->second.range.begin <= offset ? &entry->second : nullptr;
}

PendingFrame* FrameTable::find_first_frame(FrameStage stage, Range bounds) {
  const Range overlap = get_ranges(stage).find_first_overlap(bounds);
  return overlap.empty() ? nullptr : find_frame(overlap.begin);
}

FrameStage FrameTable::select_stage(const PendingFrame& frame) const {
  if (!window_.get_received().contains(frame.range)) return kIncomplete;
  const uint64_t skipped_size = window_.get_skipped().count_values(frame.range);
  if (window_.get_absent().count_values(frame.range) > skipped_size) return kIncomplete;
  if (skipped_size > 0) return kReuse;
  if (frame.header.kind != FrameKind::kContent) return kHash;
  if (!seeded_content_) return kReuse;
  // An unchanged file is checked even if its bytes came from the network, because a write would end the sharing.
  const Range content_range = convert_to_content_range(frame.header, frame.get_payload_range());
  const bool is_unchanged = !seeded_content_->unchanged.find_first_overlap(content_range).empty();
  return is_unchanged && !window_.get_stored().contains(frame.range) ? kReuse : kHash;
}

void FrameTable::set_stage(PendingFrame& frame, FrameStage stage) {
  stage_ranges_[static_cast<size_t>(frame.stage)].erase(frame.range);
  stage_ranges_[static_cast<size_t>(stage)].insert(frame.range);
  frame.stage = stage;
  backlog_size_ -= frame.backlog_size;
  // Only the network's bytes are available before their verification.
  const bool is_counted = stage != kIncomplete && !window_.get_skipped().contains(frame.get_payload_range());
  frame.backlog_size = is_counted ? window_.get_available().count_values(frame.range) : 0;
  backlog_size_ += frame.backlog_size;
}

void FrameTable::route_frame(PendingFrame& frame) {
  if (frame.header.kind != FrameKind::kContent) window_.discard_skipped_bytes(frame.range);
  const FrameStage stage = select_stage(frame);
  if (stage != frame.stage) set_stage(frame, stage);
}

void FrameTable::route_frames(FrameStage stage, Range bounds) {
  while (PendingFrame* const frame = find_first_frame(stage, bounds)) {
    bounds.begin = frame->range.end;
    route_frame(*frame);
  }
}

}  // namespace treecast
