#pragma once

// A power loss can keep the data of a write and lose its change time. So a TreeSnapshot proves that a version is
// unchanged only if its content was hashed since the host started. Functions throw Error.

#include "storage/dataset/dataset_layout.h"

namespace treecast {

/// Returns nullopt without procfs.
std::optional<Bytes> read_boot_id(FileSystem& file_system);

/// Records that the whole content of the log `id` has just been verified.
void save_verification_boot_id(FileSystem& file_system, const DatasetLayout& layout, TransferId id);
/// Also true for a log without a stored boot ID, as releases before 0.4.0 left it.
bool is_verified_since_boot(FileSystem& file_system, const DatasetLayout& layout, TransferId id);

}  // namespace treecast
