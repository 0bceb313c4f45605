#pragma once

#include <map>

#include "storage/common/frame_sink.h"

namespace treecast::sim {

/// Determines how much of one log a disk image holds, by comparing its bytes with the frames that the sender signed.
class LogInspector {
 public:
  LogInspector(TransferId transfer_id, const Verifier& verifier) : transfer_id_(transfer_id), verifier_(verifier) {}

  /// Opens `sink`, and returns the end of its correct or trimmed prefix. Content below `known_end`, an earlier result
  /// for the same disk, is not read again.
  Offset find_correct_end(FrameSink& sink, Offset known_end);
  /// True if `bytes` contain a frame that ends at log offset `end`, and that find_correct_end() has verified.
  bool contains_frame(ByteView bytes, Offset end) const;

 private:
  struct Frame {
    FrameHeader header;
    Bytes bytes;
  };

  /// Returns nullptr unless `sink` holds the correct frame at `offset`.
  const Frame* find_correct_frame(FrameSink& sink, Offset offset);
  std::optional<Frame> read_verified_frame(FrameSink& sink, Offset offset) const;

  TransferId transfer_id_;
  const Verifier& verifier_;
  std::map<Offset, Frame> verified_frames_;
};

}  // namespace treecast::sim
