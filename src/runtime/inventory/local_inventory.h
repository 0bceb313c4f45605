#pragma once

#include <filesystem>

#include "treecast/status.h"
#include "wire/inventory.h"

namespace treecast {

/// Lists the transfers in `status` and the versions in `data_directory`, and tests each job gate as `wait` does.
/// A non-empty `name` selects one dataset or stream. Blocks; a failure is returned in Inventory::error.
Inventory collect_local_inventory(const std::filesystem::path& data_directory, const ReceiverStatus& status,
                                  const std::string& name);

}  // namespace treecast
