#pragma once

#include "storage/stream/spool_files.h"

namespace treecast {

/// Replaces each of a receiver's segments that has unreadable blocks with a copy that has zeros there, which is
/// ordinary damage. Returns false if there is none. Blocks and throws Error.
bool replace_unreadable_segments(const SpoolFiles& files);

}  // namespace treecast
