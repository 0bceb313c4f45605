#include "storage/fs/pinned_pages.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "storage/fs/directory_cache.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

constexpr uint64_t kWindowSize = 1024 * kMiB;
/// A job that only reads the file can bring a page back, but hardly the same one each time.
constexpr int kEvictionCount = 5;

bool has_pinned_page(int descriptor, const Path& path, Range window) {
  const size_t page_count = (window.size() - 1) / sysconf(_SC_PAGESIZE) + 1;
  Bytes is_pinned(page_count, 1);
  Bytes is_resident(page_count);
  for (int count = 0; count < kEvictionCount; ++count) {
    sync_file_range(descriptor, window.begin, kWindowSize,
                    SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    posix_fadvise(descriptor, window.begin, kWindowSize, POSIX_FADV_DONTNEED);
    void* const address = mmap(nullptr, window.size(), PROT_NONE, MAP_SHARED, descriptor, window.begin);
    if (address == MAP_FAILED) throw_io_error("map", path, errno);
    const int error_number = mincore(address, window.size(), is_resident.data()) == 0 ? 0 : errno;
    munmap(address, window.size());
    if (error_number != 0) throw_io_error("list the cached pages of", path, error_number);
    std::ranges::transform(is_pinned, is_resident, is_pinned.begin(), std::bit_and<uint8_t>());
    if (std::ranges::count(is_pinned, 1) == 0) return false;
  }
  return true;
}

bool lacks_direct_io(const struct statx& status) {
  return (status.stx_mask & STATX_DIOALIGN) != 0 && status.stx_dio_offset_align == 0;
}

}  // namespace

bool lacks_direct_io(const Path& path) {
  struct statx status {};
  const auto [directory, name] = DirectoryCache::locate_path(path.native());
  check_io_result(statx(directory, name, 0, STATX_DIOALIGN, &status), "stat", path);
  return lacks_direct_io(status);
}

bool detect_pinned_pages(int descriptor, const Path& path) {
  struct statx status {};
  check_io_result(statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN | STATX_UID | STATX_SIZE, &status), "stat", path);
  if (!lacks_direct_io(status)) return false;
  // mincore() reports every page of another user's file as cached.
  if (geteuid() != 0 && geteuid() != status.stx_uid) return false;
  for (Range rest{0, status.stx_size}; !rest.empty(); rest.begin += kWindowSize) {
    if (has_pinned_page(descriptor, path, rest.intersect({0, rest.begin + kWindowSize}))) return true;
  }
  return false;
}

}  // namespace treecast
