#pragma once

#include "storage/replica/log_window.h"

namespace treecast {

/// Follows a stream's stored, resident frames from the frame boundary range.begin, and discards the bytes from each
/// malformed header to the next well-formed one. They are then fetched at once, rather than header by header.
/// No job may be using `range`. Returns true if it discarded the first byte.
bool discard_frames_without_headers(LogWindow& window, Range range);

}  // namespace treecast
