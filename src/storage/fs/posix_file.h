#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <mutex>

#include "base/range_set.h"
#include "storage/fs/file_system.h"

namespace treecast {

/// Makes sync_file_range() write back every dirty page of its range, and wait for them.
constexpr unsigned kWriteAndWaitFlags =
    SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;

FileStatus convert_status(const struct stat& status);
/// The argument of utimensat() that sets only the modification time.
std::array<timespec, 2> build_file_times(int64_t modification_time_ns);
/// Throws Error if the file system has clamped `time_ns` to its range, which utimensat() does silently.
void check_stored_time(const Path& path, const FileStatus& status, int64_t time_ns);

/// Owns a file descriptor.
class PosixFile final : public File {
 public:
  /// `flags` and `creation_mode` are those of open(2).
  PosixFile(Path path, int flags, mode_t creation_mode = 0600);
  ~PosixFile() override;

  int get_descriptor() const { return descriptor_; }
  const Path& get_path() const { return path_; }
  /// The `f_type` of statfs(2).
  uint32_t get_file_system_type() const;
  /// See OpenMode::kReadUncached. Call it before the first read.
  void bypass_cache_for_reads();
  /// The same for OpenMode::kReadOnce.
  void prefer_direct_reads();

  FileStatus get_status() override;
  size_t read(uint64_t offset, MutableByteView output) override;
  void write(uint64_t offset, ByteView bytes) override;
  void write_uncached(uint64_t offset, std::span<const ByteView> pieces, MutableByteView aligned_buffer) override;
  void allocate(uint64_t size) override;
  std::vector<Range> list_holes() override;
  Bytes describe_shared_extents(Range range) override;
  bool try_punch_hole(Range hole) override;
  bool has_pinned_pages() override;
  void resize(uint64_t size) override;
  void set_mode(uint32_t mode) override;
  void set_modification_time(int64_t time_ns) override;
  void sync() override;
  void evict_cache(uint64_t size) override;
  bool try_lock(LockMode mode) override;
  bool try_lock_record(LockMode mode) override;
  bool has_record_lock() override;

 private:
  bool is_memory_backed() const;
  void evict_range(uint64_t offset, uint64_t size) const;
  void write_dense(uint64_t offset, std::span<const ByteView> pieces, MutableByteView aligned_buffer);
  /// Returns nullopt if the device needs a larger alignment.
  std::optional<size_t> read_direct(uint64_t offset, MutableByteView output);
  /// Opens direct_descriptor_ on the first call. Returns false if the file system has no direct I/O.
  bool prepare_direct_io();
  /// `offset`, and the address and size of `bytes`, are aligned.
  void write_direct(uint64_t offset, ByteView bytes);

  Path path_;
  int descriptor_;
  bool is_read_only_;
  std::atomic<bool> reads_directly_ = false;
  std::atomic<bool> evicts_before_reads_ = false;
  std::once_flag direct_io_flag_;  ///< Guards the initialization of the next two members.
  int direct_descriptor_ = -1;
  bool has_direct_writes_ = false;
  /// The kernel serializes the buffered writes to a file, and its lock would make the waiting threads spin.
  std::mutex buffered_mutex_;
};

}  // namespace treecast
