#include "storage/fs/batch_read.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "storage/fs/directory_cache.h"
#include "storage/fs/mapped_memory.h"

namespace treecast {
namespace {

constexpr uint64_t kAlignment = 4 * kKiB;
constexpr size_t kMaxBatchSize = 128;
/// Fewer reads are not worth a queue.
constexpr size_t kMinReadCount = 4;

/// The files of a batch are open at the same time, in each of up to 16 threads.
size_t get_batch_size() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<size_t>(limit.rlim_cur / 64, 1, kMaxBatchSize);
}

int open_directly(const std::string& path) {
  constexpr int kFlags = O_RDONLY | O_DIRECT | O_NONBLOCK | O_CLOEXEC;
  // A new access time would cost a write of each inode. Only the file's owner may suppress it.
  const auto [directory, name] = DirectoryCache::locate_path(path);
  const int descriptor = openat(directory, name, kFlags | O_NOATIME);
  return descriptor < 0 && errno == EPERM ? openat(directory, name, kFlags) : descriptor;
}

/// See PosixFile::bypass_cache_for_reads().
bool has_direct_io(int descriptor, uint32_t file_system_type) {
  struct statx status {};
  return file_system_type == XFS_SUPER_MAGIC ||
         (statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) == 0 && status.stx_dio_offset_align != 0);
}

/// One thread's queue of Linux asynchronous I/O, which, unlike io_uring, no distribution disables.
class ReadQueue {
 public:
  ReadQueue() { syscall(SYS_io_setup, kMaxBatchSize, &context_); }
  ReadQueue(const ReadQueue&) = delete;
  ReadQueue& operator=(const ReadQueue&) = delete;
  ~ReadQueue() { syscall(SYS_io_destroy, context_); }

  /// False if the host has reached fs.aio-max-nr.
  bool is_usable() const { return context_ != 0; }
  size_t get_size() const { return size_; }

  void add_read(FileRead& read, uint32_t file_system_type) {
    const uint64_t begin = read.offset - read.offset % kAlignment;
    const uint64_t end = read.offset + read.output.size();
    const uint64_t size = end + -end % kAlignment - begin;
    if (size > kHugePageSize) return;
    if (used_buffer_size_ + size > kHugePageSize) run_batch();
    const int descriptor = open_directly(read.path);
    if (descriptor < 0) return;
    if (!has_direct_io(descriptor, file_system_type)) return void(close(descriptor));
    requests_[size_] = {.aio_data = size_,
                        .aio_lio_opcode = IOCB_CMD_PREAD,
                        .aio_fildes = static_cast<uint32_t>(descriptor),
                        .aio_buf = reinterpret_cast<uintptr_t>(&buffer_.get_bytes()[used_buffer_size_]),
                        .aio_nbytes = size,
                        .aio_offset = static_cast<int64_t>(begin)};
    targets_[size_++] = {&read, used_buffer_size_ + (read.offset - begin)};
    used_buffer_size_ += size;
  }

  void run_batch() {
    std::array<iocb*, kMaxBatchSize> pointers;
    for (size_t index = 0; index < size_; ++index) pointers[index] = &requests_[index];
    std::array<io_event, kMaxBatchSize> events{};
    for (int64_t pending_count = syscall(SYS_io_submit, context_, size_, pointers.data()); pending_count > 0;) {
      const int64_t count =
          TEMP_FAILURE_RETRY(syscall(SYS_io_getevents, context_, pending_count, pending_count, events.data(), nullptr));
      TREECAST_CHECK(count >= 0);
      for (const io_event& event : std::span(events).first(count)) finish_read(event);
      pending_count -= count;
    }
    for (const iocb& request : std::span(requests_).first(size_)) close(static_cast<int>(request.aio_fildes));
    size_ = used_buffer_size_ = 0;
  }

 private:
  struct Target {
    FileRead* read = nullptr;
    size_t buffer_offset = 0;
  };

  void finish_read(const io_event& event) {
    const auto [read, buffer_offset] = targets_[event.data];
    if (event.res < static_cast<int64_t>(read->offset % kAlignment + read->output.size())) return;
    std::copy_n(&buffer_.get_bytes()[buffer_offset], read->output.size(), read->output.begin());
    read->read_size = read->output.size();
  }

  const MappedMemory buffer_{kHugePageSize, /*prefers_huge_pages=*/true};
  aio_context_t context_ = 0;
  std::array<iocb, kMaxBatchSize> requests_{};
  std::array<Target, kMaxBatchSize> targets_;
  size_t size_ = 0;
  size_t used_buffer_size_ = 0;
};

}  // namespace

void read_files_directly(std::span<FileRead> reads) {
  struct statfs status {};
  if (reads.size() < kMinReadCount || statfs(reads.front().path.c_str(), &status) != 0) return;
  const auto type = static_cast<uint32_t>(status.f_type);
  if (type == TMPFS_MAGIC) return;
  thread_local ReadQueue queue;
  if (!queue.is_usable()) return;
  const size_t batch_size = get_batch_size();
  for (FileRead& read : reads) {
    if (queue.get_size() == batch_size) queue.run_batch();
    queue.add_read(read, type);
  }
  queue.run_batch();
}

}  // namespace treecast
