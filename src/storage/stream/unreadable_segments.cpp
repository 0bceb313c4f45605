#include "storage/stream/unreadable_segments.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "storage/fs/bad_blocks.h"

namespace treecast {
namespace {

constexpr uint64_t kBlockSize = 4 * kKiB;

std::string get_original_prefix(const SpoolFiles& files) {
  return fmt::format("{:016x}.unreadable.", files.get_transfer_id());
}

/// Of the original number `index` of `segment`. A copy can get an unreadable block of its own.
Path get_original_path(const SpoolFiles& files, LogPosition segment, int index) {
  return files.get_directory() / fmt::format("{}{:016x}.{}", get_original_prefix(files), segment.log_offset, index);
}

/// Bounds the space that a lasting failure of all reads can take.
constexpr int kMaxOriginalCount = 3;

std::optional<Path> find_free_original_path(const SpoolFiles& files, LogPosition segment) {
  for (int index = 0; index < kMaxOriginalCount; ++index) {
    Path path = get_original_path(files, segment, index);
    if (!files.get_file_system().get_status(path)) return path;
  }
  return std::nullopt;
}

bool is_locked(FileSystem& file_system, const Path& path) {
  return file_system.get_status(path) && !file_system.open_file(path, OpenMode::kRead)->try_lock(LockMode::kExclusive);
}

/// Returns nullopt after EIO.
std::optional<Bytes> read_block(File& file, uint64_t offset, uint64_t end) try {
  Bytes block(std::min(kBlockSize, end - offset));
  block.resize(file.read(offset, block));
  return block;
} catch (const IoError& error) {
  if (error.error_number != EIO) throw;
  return std::nullopt;
}

/// Restores the bytes that `segment` lacks or has as zeros, up to the first block in which it has others, as after a
/// take-over. Returns false if an unreadable block may still be needed.
bool restore_blocks(File& original, File& segment, uint64_t max_size) {
  const uint64_t size = std::min(original.get_status().size, max_size);
  bool is_complete = true;
  for (uint64_t offset = 0; offset < size; offset += kBlockSize) {
    const std::optional<Bytes> old_block = read_block(original, offset, size);
    const std::optional<Bytes> block = old_block ? read_block(segment, offset, size) : std::nullopt;
    is_complete &= block.has_value();
    if (!block) continue;
    bool needs_write = block->size() < old_block->size();
    for (size_t index = 0; index < std::min(block->size(), old_block->size()); ++index) {
      if ((*block)[index] == (*old_block)[index] || (*old_block)[index] == 0) continue;
      if ((*block)[index] != 0) return is_complete;
      needs_write = true;
    }
    if (!needs_write) continue;
    Bytes merged = *old_block;
    for (size_t index = 0; index < std::min(block->size(), merged.size()); ++index) merged[index] |= (*block)[index];
    segment.write(offset, merged);
  }
  return is_complete;
}

}  // namespace

bool replace_unreadable_segments(const SpoolFiles& files) {
  FileSystem& file_system = files.get_file_system();
  bool has_replaced = false;
  for (const LogPosition segment : files.list_segments()) {
    if (const std::optional<Path> original_path = find_free_original_path(files, segment))
      has_replaced |= replace_if_unreadable(file_system, files.get_segment_path(segment), *original_path);
  }
  return has_replaced;
}

void restore_unreadable_segments(const SpoolFiles& files) {
  FileSystem& file_system = files.get_file_system();
  std::vector<std::string> names = file_system.list_directory(files.get_directory());
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(get_original_prefix(files)); });
  if (names.empty()) return;
  const std::vector<LogPosition> segments = files.list_segments();
  std::map<Path, size_t> segment_indexes;
  for (size_t segment_index = 0; segment_index < segments.size(); ++segment_index) {
    for (int index = 0; index < kMaxOriginalCount; ++index)
      segment_indexes[get_original_path(files, segments[segment_index], index)] = segment_index;
  }
  for (const std::string& name : names) {
    const Path path = files.get_directory() / name;
    if (segment_indexes.contains(path)) {
      const size_t index = segment_indexes.at(path);
      const Offset end = index + 1 < segments.size() ? segments[index + 1].log_offset : kMaxOffset;
      const auto segment = file_system.open_file(files.get_segment_path(segments[index]), OpenMode::kWrite);
      const bool is_complete =
          restore_blocks(*file_system.open_file(path, OpenMode::kRead), *segment, end - segments[index].log_offset);
      segment->sync();
      if (!is_complete || is_locked(file_system, path)) continue;
    } else if (file_system.get_status(path).value_or(FileStatus{}).size == 0 && is_locked(file_system, path)) {
      continue;  // Its segment is not written again yet.
    }
    file_system.remove(path);
  }
}

void remove_segment_keeping_locks(const SpoolFiles& files, LogPosition segment) {
  FileSystem& file_system = files.get_file_system();
  const Path path = files.get_segment_path(segment);
  const std::optional<Path> original_path =
      is_locked(file_system, path) ? find_free_original_path(files, segment) : std::nullopt;
  if (!original_path) return file_system.remove(path);
  const std::unique_ptr<File> file = file_system.open_file(path, OpenMode::kWrite);
  file->resize(0);  // Its frames must never be restored.
  file->sync();
  file_system.rename(path, *original_path);
}

bool has_reader_in_original(const SpoolFiles& files, LogPosition segment) {
  for (int index = 0; index < kMaxOriginalCount; ++index) {
    if (is_locked(files.get_file_system(), get_original_path(files, segment, index))) return true;
  }
  return false;
}

}  // namespace treecast
