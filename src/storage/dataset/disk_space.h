#pragma once

#include "storage/fs/file_system.h"
#include "wire/announcement.h"

namespace treecast {

/// True if `size` more bytes in `inode_count` new entries might leave too little for metadata below `directory`.
bool is_disk_nearly_full(FileSystem& file_system, const Path& directory, uint64_t size = 0, uint64_t inode_count = 0);
/// Throws IoError if they certainly do not fit.
void require_disk_space(FileSystem& file_system, const Path& directory, uint64_t size, uint64_t inode_count);
/// Deletes the trash of the dataset of `kept_transfer`, and the logs of its other unpublished transfers.
void delete_abandoned_logs(FileSystem& file_system, const Path& data_directory, const TransferIdentity& kept_transfer);

}  // namespace treecast
