#pragma once

#include "storage/replica/log_window.h"

namespace treecast {

/// What a frame waits for. Each stage but the first and the last is the ready queue of one kind of job.
enum class FrameStage : uint8_t {
  kIncomplete,  ///< Bytes from the network or from the StoredLogLoader.
  kReuse,       ///< The ChunkReuser, or the commit of the manifest.
  kHash,
  kWrite,
  kRunning,  ///< The completion of a job.
};

/// A frame whose header is verified, and which is not yet stored and verified.
struct PendingFrame {
  FrameHeader header;
  Range range;  ///< Header and payload.
  FrameStage stage = FrameStage::kIncomplete;
  uint64_t backlog_size = 0;  ///< This frame's share of FrameTable::get_backlog_size().

  Range get_payload_range() const { return {header.get_payload_offset(), range.end}; }
};

/// The pending frames of a log, in any order, and the stage of each. References to a frame are valid until its removal.
class FrameTable {
 public:
  explicit FrameTable(LogWindow& window) : window_(window) {}

  /// Null until the sink can read and write content frames.
  const std::shared_ptr<const SeededContent>& get_seeded_content() const { return seeded_content_; }
  void set_seeded_content(std::shared_ptr<const SeededContent> content);

  PendingFrame& add_frame(PendingFrame frame);
  void remove_frame(PendingFrame& frame);
  /// The frame that contains `offset`, or nullptr.
  PendingFrame* find_frame(Offset offset);
  /// The first frame of `stage` that overlaps `bounds`, or nullptr.
  PendingFrame* find_first_frame(FrameStage stage, Range bounds = {0, kMaxOffset});
  /// The bytes of all frames, or of those in `stage`.
  const RangeSet& get_ranges() const { return ranges_; }
  const RangeSet& get_ranges(FrameStage stage) const { return stage_ranges_[static_cast<size_t>(stage)]; }
  /// The bytes from the network in the frames that are not incomplete.
  uint64_t get_backlog_size() const { return backlog_size_; }

  /// The next stage of a frame whose payload is unverified. `frame` need not be in the table.
  FrameStage select_stage(const PendingFrame& frame) const;
  void set_stage(PendingFrame& frame, FrameStage stage);
  /// Moves `frame` to select_stage(). Discards the skipped bytes of a manifest or trailer, which no look-up can find.
  void route_frame(PendingFrame& frame);
  /// Routes the frames of `stage` that overlap `bounds`.
  void route_frames(FrameStage stage, Range bounds);

 private:
  LogWindow& window_;
  std::shared_ptr<const SeededContent> seeded_content_;
  std::map<Offset, PendingFrame> frames_;  ///< By the end of their range.
  RangeSet ranges_;
  std::array<RangeSet, static_cast<size_t>(FrameStage::kRunning) + 1> stage_ranges_;
  uint64_t backlog_size_ = 0;
};

}  // namespace treecast
