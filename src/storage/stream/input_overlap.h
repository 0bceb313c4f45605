#pragma once

#include "storage/stream/spool.h"

namespace treecast {

/// Compares `input` with the retained content of `spool` at `content_offset`. Blocks, and throws Error if they differ.
void verify_input_overlap(const Spool& spool, uint64_t content_offset, ByteView input);

}  // namespace treecast
