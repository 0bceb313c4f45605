#include "storage/dataset/disk_space.h"

#include "storage/dataset/trash_collector.h"
#include "storage/dataset/version_cleaner.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

constexpr uint64_t kReservedSize = 16 * kMiB;
constexpr uint64_t kReservedInodeCount = 64;
/// The unused end of an entry's last block, its inode and its name.
constexpr uint64_t kEntryOverheadSize = 8 * kKiB;

}  // namespace

bool is_disk_nearly_full(FileSystem& file_system, const Path& directory, uint64_t size, uint64_t inode_count) {
  const uint64_t header_size = size / 100;
  return file_system.get_free_space(directory) <
             size + header_size + inode_count * kEntryOverheadSize + kReservedSize ||
         file_system.get_free_inode_count(directory) < inode_count + kReservedInodeCount;
}

void require_disk_space(FileSystem& file_system, const Path& directory, uint64_t size, uint64_t inode_count) {
  if (file_system.get_free_space(directory) < size) file_system.wait_for_released_space(directory);
  if (file_system.get_free_space(directory) < size) {
    throw_io_error(fmt::format("reserve {} bytes in", size), directory, ENOSPC);
  }
  if (file_system.get_free_inode_count(directory) < inode_count) {
    throw_io_error(fmt::format("reserve {} inodes in", inode_count), directory, ENOSPC);
  }
}

void delete_abandoned_logs(FileSystem& file_system, const Path& data_directory, const TransferIdentity& kept_transfer) {
  VersionCleaner(file_system, data_directory, kept_transfer).retire_logs(0);
  for (TrashCollector collector(file_system, {data_directory, kept_transfer.name}); collector.delete_batch();) continue;
}

}  // namespace treecast
