#include "storage/dataset/boot_id.h"

#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

constexpr char kKernelBootIdPath[] = "/proc/sys/kernel/random/boot_id";
constexpr size_t kBootIdSize = 36;

}  // namespace

// read_file() does not suit procfs, whose files report a size of zero.
std::optional<Bytes> read_boot_id(FileSystem& file_system) {
  if (!file_system.get_status(kKernelBootIdPath)) return std::nullopt;
  Bytes boot_id(kBootIdSize);
  file_system.open_file(kKernelBootIdPath, OpenMode::kRead)->read(0, boot_id);
  return boot_id;
}

// Only the file's existence must be durable, because any stale contents cause a re-hash. It is overwritten in place,
// which needs no free space on most file systems.
void save_verification_boot_id(FileSystem& file_system, const DatasetLayout& layout, TransferId id) {
  const Path path = layout.get_boot_id_path(id);
  const bool is_new = !file_system.get_status(path);
  const std::optional<Bytes> boot_id = read_boot_id(file_system);
  if (!boot_id) {
    if (!is_new) file_system.remove(path);
    return;
  }
  if (has_file_contents(file_system, path, *boot_id)) return;
  try {
    file_system.open_file(path, OpenMode::kWrite)->write(0, *boot_id);
  } catch (const IoError& error) {
    if (is_new) file_system.remove(path);
    if (is_new || error.error_number != EIO) throw;
    replace_file(file_system, path, *boot_id);  // The kernel must read a block to change a part of it.
  }
  if (is_new) file_system.sync_directory(path.parent_path());
}

bool is_verified_since_boot(FileSystem& file_system, const DatasetLayout& layout, TransferId id) {
  const Path path = layout.get_boot_id_path(id);
  if (!file_system.get_status(path)) return true;
  const std::optional<Bytes> boot_id = read_boot_id(file_system);
  return boot_id && has_file_contents(file_system, path, *boot_id);
}

}  // namespace treecast
