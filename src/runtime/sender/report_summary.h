#pragma once

#include "treecast/report.h"

namespace treecast {

/// The members that the run has selected.
size_t count_members(const SendReport& report);

/// Returns the final status of a run that has left only `report`. It lists no members.
SendStatus summarize_report(const SendReport& report, uint64_t generation);

}  // namespace treecast
