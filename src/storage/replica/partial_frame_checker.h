#pragma once

#include "base/time.h"
#include "storage/replica/frame_table.h"

namespace treecast {

/// Makes the intact stored chunks of a dataset's first incomplete frame available, if that frame stays incomplete.
/// Other members may lack those chunks, and have the ones that are missing here. Hashes at most one frame per second,
/// on the event loop.
class PartialFrameChecker {
 public:
  PartialFrameChecker(LogWindow& window, FrameTable& frames) : window_(window), frames_(frames) {}

  /// Discards the chunks that fail. Returns the time at which to call again.
  TimePoint poll(TimePoint now);

 private:
  LogWindow& window_;
  FrameTable& frames_;
  std::optional<Offset> frame_begin_;  ///< Of the frame that is checked at check_time_.
  TimePoint check_time_;
};

}  // namespace treecast
