#pragma once

#include <string_view>

#include "treecast/logging.h"

namespace treecast {

/// Writes one line to stderr, with the control characters of `text` escaped. Thread-safe.
/// Blocks for at most a few milliseconds, and drops the line if stderr has been blocked for a second.
void write_log(LogSeverity level, std::string_view text);

}  // namespace treecast
