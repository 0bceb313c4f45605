#pragma once

#include "storage/fs/pieces.h"
#include "storage/replica/uncommitted_frames.h"

namespace treecast {

/// Passes verified frames to a sink, and decodes the trailer. Runs on the write executor.
class FrameWriter {
 public:
  struct Frame {
    FrameHeader header;
    Payload bytes;                    ///< The header, and the payload unless it is content that the sink holds.
    bool is_stored = false;           ///< The sink already holds the frame.
    std::optional<RangeSet> changed;  ///< Set if the sink held a part; see FrameSink::write_header().
    bool is_verified = true;          ///< False if some chunks are not; the frame is then passed again.
  };
  struct Result {
    size_t frame_count = 0;  ///< Less than the batch's size if the spool is full.
    bool is_spool_unread = false;
    std::optional<uint64_t> spool_window;
    Range trimmed;
    std::shared_ptr<const SeededContent> seeded_content;
    std::optional<FrameHeader> last_committed;
    std::optional<Digest> checksum;  ///< Set if the batch completed the log.
  };

  FrameWriter(std::shared_ptr<FrameSink> sink, Offset begin) : sink_(std::move(sink)), committed_end_(begin) {}

  /// Writes the `frames` that are not stored, which are in log order, and commits those that follow the last committed
  /// frame; the others must be content. Also commits some earlier batches' frames that no gap precedes any longer.
  /// Throws Error; after that, later calls throw without using the sink.
  Result write_batch(const std::vector<Frame>& frames, Offset release_offset);

 private:
  void commit_frame(const FrameHeader& header, const Pieces& pieces, Result& result);

  std::shared_ptr<FrameSink> sink_;
  Offset committed_end_;
  UncommittedFrames uncommitted_;
  Bytes section_;  ///< The payloads of the current section's committed frames.
  bool has_incomplete_batch_ = false;
};

}  // namespace treecast
