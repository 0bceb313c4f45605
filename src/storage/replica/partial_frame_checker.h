#pragma once

#include <functional>

#include "base/time.h"
#include "storage/replica/frame_table.h"

namespace treecast {

/// Makes the intact stored chunks of a dataset's first incomplete frame available, if that frame stays incomplete.
/// Other members may lack those chunks, and have the ones that are missing here. Hashes at most one frame per second,
/// on the event loop.
class PartialFrameChecker {
 public:
  /// poll() calls `discard_handler` last, if it has discarded a chunk.
  PartialFrameChecker(LogWindow& window, FrameTable& frames, std::function<void()> discard_handler)
      : window_(window), frames_(frames), discard_handler_(std::move(discard_handler)) {}

  /// Discards the chunks that fail. Returns the time at which to call again.
  TimePoint poll(TimePoint now);

 private:
  LogWindow& window_;
  FrameTable& frames_;
  std::function<void()> discard_handler_;
  std::optional<Offset> frame_begin_;  ///< Of the frame that is checked at check_time_.
  TimePoint check_time_;
};

}  // namespace treecast
