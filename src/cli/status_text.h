#pragma once

// Status and reports as text for people. Text from other hosts is escaped.

#include <span>

#include "treecast/report.h"

namespace treecast {

/// Lists the first few names, and counts the others.
std::string format_names(std::span<const std::string> names);

/// Returns one line without a line feed.
std::string format_progress(const SendStatus& status);

/// These return whole lines.
std::string format_status_text(const SendStatus& status);
std::string format_status_text(const ReceiverStatus& status);
std::string format_result_line(const SendReport& report);
/// Lists the ejected and unconfirmed members, the conditions and the error.
std::string format_problems(const SendReport& report);

}  // namespace treecast
