#pragma once

#include <map>

#include "crypto/sha256.h"
#include "storage/common/frame_sink.h"

namespace treecast {

/// The verified frames that a sink holds beyond a gap. Their commit needs their headers, 2 GB for 1 TB of content.
/// This class keeps only one digest for each span of consecutive headers, and reads them back from the sink.
class UncommittedFrames {
 public:
  /// Bounds the duration of one commit job: about 110 MiB of a dataset, or 7,000 small files.
  static constexpr uint64_t kMaxSpanHeaderSize = 256 * kKiB;

  /// The concatenation of `encoded_header` is the signed form of `header`.
  void add_frame(const FrameHeader& header, std::span<const ByteView> encoded_header);
  /// Removes the span that starts at `begin`, if there is one, and returns its headers.
  /// Throws StoredDataChangedError unless `sink` returns the headers that were added.
  std::vector<FrameHeader> take_span(Offset begin, FrameSink& sink);

 private:
  struct Span {
    Offset end = 0;
    uint64_t header_size = 0;
    Sha256 hasher;
  };

  std::map<Offset, Span> spans_;  ///< By their first offset.
};

}  // namespace treecast
