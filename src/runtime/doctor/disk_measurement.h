#pragma once

#include "storage/fs/file_system.h"
#include "wire/doctor_messages.h"

namespace treecast {

/// Reads the free space of `directory`. With `tests_writes`, also times a synced write of at most 32 MiB to an unlinked
/// file. Blocks. Failures are returned in DiskMeasurement::error.
DiskMeasurement measure_disk(FileSystem& file_system, const Path& directory, bool tests_writes);

}  // namespace treecast
