#include "storage/fs/bad_blocks.h"

#include <algorithm>
#include <bit>

#include "storage/fs/io_error.h"
#include "storage/fs/mapped_memory.h"

namespace treecast {
namespace {

constexpr uint64_t kCopyStepSize = 4 * kMiB;
constexpr uint64_t kBlockSize = 4 * kKiB;
/// A transient error must not turn an intact block into zeros.
constexpr int kMaxReadCount = 3;

/// Reads all but the bad blocks, which it finds by bisection. See copy_contents() for the rest.
bool read_good_blocks(File& file, uint64_t offset, MutableByteView output, uint64_t verified_size, int read_count = 1) {
  try {
    std::ranges::fill(output.subspan(file.read(offset, output)), 0);
    return true;
  } catch (const Error&) {
    if (output.size() <= kBlockSize) {
      if (read_count < kMaxReadCount) return read_good_blocks(file, offset, output, verified_size, read_count + 1);
      if (offset < verified_size) throw;
      std::ranges::fill(output, 0);
      return false;
    }
  }
  const size_t first_size = std::bit_ceil(output.size()) / 2;
  const bool is_first_complete = read_good_blocks(file, offset, output.first(first_size), verified_size);
  return read_good_blocks(file, offset + first_size, output.subspan(first_size), verified_size) && is_first_complete;
}

bool is_readable(File& file) try {
  Bytes buffer(kMiB);
  for (uint64_t offset = 0; file.read(offset, buffer) == buffer.size();) offset += buffer.size();
  return true;
} catch (const IoError& error) {
  if (error.error_number != EIO) throw;
  return false;
}

}  // namespace

bool copy_contents(File& source, File& target, uint64_t size, uint64_t verified_size) {
  target.allocate(size);
  const MappedMemory aligned_buffer(kCopyStepSize);
  Bytes buffer;
  bool is_complete = true;
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    buffer.resize(std::min(kCopyStepSize, size - offset));
    is_complete &= read_good_blocks(source, offset, buffer, verified_size);
    target.write_uncached(offset, std::array{ByteView(buffer)}, aligned_buffer.get_bytes());
  }
  target.sync();
  return is_complete;
}

bool replace_if_unreadable(FileSystem& file_system, const Path& path, const Path& original_path) {
  if (!file_system.get_status(path)) return false;
  const std::unique_ptr<File> file = file_system.open_file(path, OpenMode::kRead);
  if (is_readable(*file)) return false;
  const Path copy_path = Path(path).replace_filename(".copy.tmp");
  file_system.remove(copy_path);
  copy_contents(*file, *file_system.open_file(copy_path, OpenMode::kWrite), file->get_status().size, 0);
  file_system.rename(copy_path, original_path.empty() ? path : original_path);
  try {
    if (!original_path.empty()) file_system.exchange(original_path, path);
  } catch (const Error&) {
    // The copy must not pass for a kept original.
    const std::optional<FileStatus> status = file_system.get_status(path);
    if (status && status->inode == file->get_status().inode) file_system.remove(original_path);
    throw;
  }
  file_system.sync_directory(path.parent_path());
  return true;
}

bool is_caused_by_bad_block(const IoError& error, FileSystem& file_system, const Path& path, Range written_range) {
  if (error.error_number != EIO || written_range.empty() || !file_system.get_status(path)) return false;
  // The kernel reads whole pages or folios around the write.
  const Range range{written_range.begin - written_range.begin % kHugePageSize, written_range.end + kHugePageSize};
  Bytes buffer(range.size());
  return !read_good_blocks(*file_system.open_file(path, OpenMode::kReadUncached), range.begin, buffer, 0);
}

}  // namespace treecast
