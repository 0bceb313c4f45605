#pragma once

#include <deque>

#include "base/payload.h"
#include "storage/log/frame_builder.h"

namespace treecast {

/// A stream's input, in the buffers from which its frames will be written and sent.
class PendingFrames {
 public:
  explicit PendingFrames(const FrameBuilder& builder)
      : max_payload_size_(builder.max_payload_size),
        header_capacity_(builder.get_max_chained_frame_size() - max_payload_size_) {}

  uint64_t get_size() const { return size_; }
  void append(ByteView input);
  /// Removes and returns the input that fills whole frames, or with `includes_partial_frame` all of it.
  PendingFrames take_frames(bool includes_partial_frame);
  /// Hashes and signs the input, and returns each frame's bytes. The arguments are those of FrameBuilder.
  std::vector<SharedBytes> build_frames(const FrameBuilder& builder, LogPosition& position, Digest& checksum) &&;

 private:
  PendingFrames(uint64_t max_payload_size, uint64_t header_capacity)
      : max_payload_size_(max_payload_size), header_capacity_(header_capacity) {}

  uint64_t max_payload_size_;
  uint64_t header_capacity_;    ///< Precedes the payload in each buffer.
  std::deque<Buffer> buffers_;  ///< All but the last are full.
  uint64_t size_ = 0;
};

}  // namespace treecast
