#pragma once

#include "protocol/history/kept_log_survey.h"

namespace treecast {

/// Copies a frame file from one holder at a time, with a fixed number of bytes in flight.
class FrameFileFetcher {
 public:
  struct Inputs {
    std::string dataset;
    CommonLog source;
    uint64_t part_size = kMaxFrameFilePartSize;
    Rate max_rate = kUnlimitedRate;
    RequestSender send_request;
    std::function<void(uint64_t offset, Bytes bytes)> write_batch;  ///< Called once for each byte, in any order.
    uint8_t dscp = 0;
  };

  FrameFileFetcher(Inputs inputs, TimePoint now)
      : inputs_(std::move(inputs)), unrequested_{0, inputs_.source.log.frame_file_size}, next_batch_time_(now) {}

  void handle_part(const FrameFilePart& part);
  /// Returns true once the file is complete, or every holder has stopped answering.
  bool poll(PollTimer& timer);

 private:
  struct Batch {
    uint64_t offset = 0;
    Bytes bytes;
    RangeSet missing;
    uint32_t unanswered_count = 0;
    TimePoint due_time = kInfinitePast;
  };

  void start_batches(PollTimer& timer);

  Inputs inputs_;
  Range unrequested_;
  std::vector<Batch> batches_;
  size_t holder_index_ = 0;
  TimePoint next_batch_time_;
};

}  // namespace treecast
