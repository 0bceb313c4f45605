#pragma once

#include "storage/source/sender_state.h"
#include "treecast/report.h"

namespace treecast {

/// Returns the status of the running sender, or else the one that it left in the state directory. Throws Error.
SendStatus query_send_status(const SenderStateSummary& summary);

/// Logs a warning and returns nullopt if the stored report is unreadable.
std::optional<SendReport> load_report(const Path& path);

}  // namespace treecast
