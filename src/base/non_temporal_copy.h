#pragma once

#include "base/bytes.h"

namespace treecast {

/// Copies `input` to `output`, which this thread will not read soon. On amd64, a large copy bypasses the CPU's caches,
/// so that `output` is not first loaded from RAM (journal/data-path.md).
void copy_non_temporal(ByteView input, uint8_t* output);

}  // namespace treecast
