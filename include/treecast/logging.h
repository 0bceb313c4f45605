#pragma once

#include <string>
#include <string_view>

namespace treecast {

enum class LogSeverity { kDebug, kInfo, kWarning, kError, kOff };

/// Sets the lowest severity that the library logs to stderr, for the whole process. The default is kInfo.
void set_log_threshold(LogSeverity threshold);

/// Replaces control characters and invalid UTF-8 with escape sequences, so that `text` stays on one line of a log or
/// a terminal. Names and details in the library's results are unescaped.
std::string escape_text(std::string_view text);

}  // namespace treecast
