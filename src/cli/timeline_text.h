#pragma once

#include "treecast/timeline.h"

namespace treecast {

/// Returns indented tables of the phases, the sites and the last members. Text from other hosts is escaped.
std::string format_timeline(const Timeline& timeline);

}  // namespace treecast
