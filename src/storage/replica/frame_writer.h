#pragma once

#include "storage/common/frame_sink.h"
#include "storage/replica/block_buffer.h"

namespace treecast {

/// Passes verified frames to a sink, and decodes the trailer. Runs on the write executor.
class FrameWriter {
 public:
  struct Frame {
    FrameHeader header;
    PinnedRange memory;                ///< Header and payload. Empty for a stored content frame.
    bool is_stored = false;            ///< The sink already holds the frame.
    std::optional<RangeSet> unseeded;  ///< Set if the sink holds a part; see FrameSink::write_unseeded().
  };
  struct Result {
    size_t frame_count = 0;  ///< Less than the batch's size if the spool is full.
    bool is_spool_unread = false;
    std::optional<uint64_t> spool_window;
    Range trimmed;
    uint64_t content_size = 0;  ///< See FrameSink::get_content_size().
    std::shared_ptr<const SeededContent> seeded_content;
    std::optional<Digest> checksum;  ///< Set if the batch completed the log.
  };

  explicit FrameWriter(std::shared_ptr<FrameSink> sink) : sink_(std::move(sink)) {}

  /// Writes the frames that are not stored. If `is_in_order`, the batch follows the last committed frame, and is
  /// committed too. Throws Error; after that, later calls throw without using the sink.
  Result write_batch(const std::vector<Frame>& frames, bool is_in_order, Offset release_offset);

 private:
  void commit_frame(const Frame& frame, Result& result);

  std::shared_ptr<FrameSink> sink_;
  Bytes section_;  ///< The payloads of the current section's committed frames.
  bool has_incomplete_batch_ = false;
};

}  // namespace treecast
