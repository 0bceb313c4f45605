#pragma once

#include "storage/fs/file_system.h"

namespace treecast {

/// Submits direct reads of many small files together. The device then works on all at once, and the kernel merges the
/// reads of files that are adjacent on the disk (journal/small-files.md). Leaves `read_size` at 0 where it cannot do
/// that: after an error, and for a file that is large or is not known to have direct I/O.
void read_files_directly(std::span<FileRead> reads);

}  // namespace treecast
