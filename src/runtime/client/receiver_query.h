#pragma once

#include <filesystem>

#include "treecast/status.h"
#include "wire/announcement.h"

namespace treecast {

/// Returns the current transfer of this kind and name, from the running receiver or else from its stored status.
std::optional<TransferStatus> find_transfer_status(const std::filesystem::path& data_directory, TransferKind kind,
                                                   const std::string& name);

}  // namespace treecast
