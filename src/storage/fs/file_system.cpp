#include "storage/fs/file_system.h"

#include <chrono>

#include "storage/fs/directory_cache.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

/// Threads take long slices of a tree, so that they seldom wait for the lock of the same directory.
constexpr size_t kSliceSize = 1024;
constexpr size_t kMaxThreadCount = 8;

}  // namespace

void FileSystem::read_files(std::span<FileRead> reads, OpenMode mode) {
  for (FileRead& read : reads) {
    try {
      read.read_size = open_file(read.path, mode)->read(read.offset, read.output);
    } catch (const Error& error) {
      if (is_resource_error(error)) throw;
    }
  }
}

int64_t FileSystem::read_clock_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

void FileSystem::run_concurrently(size_t count, const std::function<void(size_t)>& action) {
  const auto run_slice = [&](size_t slice_index) {
    const size_t begin = slice_index * kSliceSize;
    const size_t end = std::min(begin + kSliceSize, count);
    const DirectoryCache cache(end - begin);
    for (size_t index = begin; index < end; ++index) action(index);
  };
  run_in_parallel((count + kSliceSize - 1) / kSliceSize, kMaxThreadCount, run_slice);
}

}  // namespace treecast
