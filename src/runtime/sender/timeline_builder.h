#pragma once

#include "runtime/sender/send_snapshot.h"

namespace treecast {

/// Returns nullopt if `snapshot` has no timeline record.
std::optional<Timeline> build_timeline(const SendSnapshot& snapshot);

}  // namespace treecast
