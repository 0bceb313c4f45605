#pragma once

#include "storage/fs/file_system.h"
#include "wire/announcement.h"

namespace treecast {

/// Throws UsageError if this process runs as root, and would create files that the state's owner cannot remove.
void check_state_owner(const Path& state_directory, TransferKind kind, const std::string& name);

}  // namespace treecast
