#include "storage/stream/unreadable_segments.h"

#include "storage/fs/bad_blocks.h"

namespace treecast {
namespace {

bool is_readable(File& file) try {
  Bytes buffer(kMiB);
  for (uint64_t offset = 0; file.read(offset, buffer) == buffer.size();) offset += buffer.size();
  return true;
} catch (const IoError& error) {
  if (error.error_number != EIO) throw;
  return false;
}

}  // namespace

bool replace_unreadable_segments(const SpoolFiles& files) {
  FileSystem& file_system = files.get_file_system();
  const Path copy_path = files.get_directory() / ".copy.tmp";
  bool has_replaced = false;
  for (const LogPosition segment : files.list_segments()) {
    const Path path = files.get_segment_path(segment);
    const std::unique_ptr<File> file = file_system.open_file(path, OpenMode::kRead);
    if (is_readable(*file)) continue;
    file_system.remove(copy_path);
    copy_contents(*file, *file_system.open_file(copy_path, OpenMode::kWrite), file->get_status().size, 0);
    file_system.rename(copy_path, path);
    file_system.sync_directory(files.get_directory());
    has_replaced = true;
  }
  return has_replaced;
}

}  // namespace treecast
