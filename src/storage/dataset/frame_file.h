#pragma once

// A frame file holds a dataset's log without the content bytes, which are in the dataset's own files. A frame starts
// at position log_offset - content_offset, so frames can be written in any order, and a header proves its position.

#include <functional>
#include <map>

#include "storage/fs/file_system.h"
#include "storage/log/frame.h"

namespace treecast {

/// Where the bytes of one frame are stored.
struct FrameLocation {
  Range log_range;
  Offset content_begin = 0;  ///< The log bytes from here to log_range.end are content.
  uint64_t content_offset = 0;

  explicit FrameLocation(const FrameHeader& header);
  Range get_metadata_range() const { return {log_range.begin, content_begin}; }
  Range get_content_range() const { return {content_begin, log_range.end}; }
  /// The range of the frame file that holds get_metadata_range().
  Range get_file_range() const { return {log_range.begin - content_offset, content_begin - content_offset}; }
};

/// The locations of the stored frames of a log.
class FrameIndex {
 public:
  /// Replaces the frames that overlap `location`, whose headers must have been damaged.
  void insert(const FrameLocation& location);
  void remove_last() { locations_.erase(std::prev(locations_.end())); }
  /// The frames that overlap `range`, in log order.
  std::vector<FrameLocation> find_frames(Range range = {0, kMaxOffset}) const;
  /// Null if the index is empty.
  const FrameLocation* find_last() const { return locations_.empty() ? nullptr : &locations_.rbegin()->second; }

 private:
  std::map<Offset, FrameLocation> locations_;  ///< By the end of their log range.
};

/// `bytes` is what the frame file holds of the frame: the header and, unless it is content, the payload.
using FrameVisitor = std::function<void(const FrameHeader& header, ByteView bytes)>;

/// Visits the well-formed frames in `file_range` of a frame file, skipping damaged parts. Verifies nothing.
void scan_frame_file(File& file, const FrameVisitor& visit, Range file_range = {0, kMaxOffset});

}  // namespace treecast
