#pragma once

#include <string_view>

#include "treecast/logging.h"

namespace treecast {

/// Writes one line to stderr, with the control characters of `text` escaped. Thread-safe.
/// Drops the line if stderr stays blocked for more than a few milliseconds.
void write_log(LogSeverity level, std::string_view text);

}  // namespace treecast
