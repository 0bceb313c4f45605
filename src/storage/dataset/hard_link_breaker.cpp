#include "storage/dataset/hard_link_breaker.h"

#include "storage/common/frame_sink.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/mapped_memory.h"

namespace treecast {
namespace {

constexpr uint64_t kCopyStepSize = 4 * kMiB;
constexpr uint64_t kBlockSize = 4 * kKiB;

/// Reads all but the bad blocks, which it finds by bisection. See break_hard_link() for the rest.
bool read_good_blocks(File& file, uint64_t offset, MutableByteView output, uint64_t verified_size) {
  try {
    std::ranges::fill(output.subspan(file.read(offset, output)), 0);
    return true;
  } catch (const Error&) {
    if (output.size() <= kBlockSize) {
      if (offset < verified_size) throw;
      std::ranges::fill(output, 0);
      return false;
    }
  }
  const size_t first_size = std::bit_ceil(output.size()) / 2;
  const bool is_first_complete = read_good_blocks(file, offset, output.first(first_size), verified_size);
  return read_good_blocks(file, offset + first_size, output.subspan(first_size), verified_size) && is_first_complete;
}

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

}  // namespace

bool break_hard_link(const ContentTree& tree, const ManifestEntry& entry, uint64_t verified_size) {
  FileSystem& file_system = tree.get_file_system();
  const Path path = tree.get_root() / entry.path;
  const std::optional<FileStatus> status = file_system.get_status(path);
  if (!status || status->link_count == 1) return true;

  // After a crash, the copy is an extra entry, which re-verification removes.
  std::string copy_name = Path(entry.path).replace_filename(".treecast-copy");
  while (tree.get_manifest().find_entry(copy_name)) copy_name += '~';
  const Path copy_path = tree.get_root() / copy_name;
  add_permissions(file_system, path.parent_path(), 0200);
  remove_recursively(file_system, copy_path);
  const std::unique_ptr<File> source = file_system.open_file(path, OpenMode::kReadUncached);
  const bool is_complete =
      copy_contents(*source, *file_system.open_file(copy_path, OpenMode::kWritePrivate), entry.size, verified_size);
  if (!tree.get_link_journal().is_unchanged_since(status->change_time_ns, source->get_status())) {
    throw StoredDataChangedError(path);
  }
  tree.get_link_journal().change_links({&path, 1}, [&](size_t) { file_system.rename(copy_path, path); });
  file_system.sync_directory(path.parent_path());
  return is_complete;
}

}  // namespace treecast
