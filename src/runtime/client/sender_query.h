#pragma once

#include "storage/source/sender_state.h"
#include "treecast/report.h"

namespace treecast {

/// Returns the status of the running sender, or else the one that it left in the state directory. A revocation
/// counts only if it has missed members, or if no other run is stored. Throws Error.
SendStatus query_send_status(const SenderStateSummary& summary);

/// Logs a warning and returns nullopt if the stored report is damaged. Throws Error if reading it fails.
std::optional<SendReport> read_report(const Path& path);

/// Like read_report(), and a report whose read fails counts as damaged.
std::optional<SendReport> load_report(const Path& path);

}  // namespace treecast
