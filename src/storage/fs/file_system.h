#pragma once

// The interface through which all storage code does its I/O. Every function may block, is thread-safe, and throws
// Error, naming the path, on failure.

#include <filesystem>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/range_set.h"

namespace treecast {

/// Used for lexical operations only; std::filesystem's I/O functions would bypass the interface.
using Path = std::filesystem::path;

enum class FileType : uint8_t { kRegular, kDirectory, kSymlink, kOther };

/// The value of a time that 64 bits of nanoseconds cannot hold.
constexpr int64_t kUnrepresentableTimeNs = std::numeric_limits<int64_t>::max();

struct FileStatus {
  FileType type = FileType::kRegular;
  uint64_t size = 0;
  uint32_t mode = 0;                 ///< Permission bits.
  int64_t modification_time_ns = 0;  ///< Since the Unix epoch.
  int64_t change_time_ns = 0;        ///< Advances with every write, and cannot be set.
  uint64_t inode = 0;
  uint32_t group_id = 0;
  uint32_t link_count = 1;
  uint32_t owner_id = 0;

  bool operator==(const FileStatus&) const = default;
};

enum class OpenMode : uint8_t {
  kRead,          ///< An existing regular file, or a directory to lock. Follows a symbolic link.
  kReadUncached,  ///< Like kRead for a file, but reads return what the disk holds, and leave the page cache alone.
  kReadOnce,      ///< Like kRead, but a large file bypasses the page cache if it has direct I/O.
  kStatus,        ///< An existing entry, for get_status() only. Does not follow a symbolic link.
  kWrite,         ///< Reads and writes. Creates a missing file, never truncates, and refuses a symbolic link.
  kWritePrivate,  ///< Like kWrite, but a new file has the mode 0600.
};

enum class LockMode : uint8_t { kShared, kExclusive };

/// An open file.
class File {
 public:
  virtual ~File() = default;

  virtual FileStatus get_status() = 0;
  /// Returns the byte count, which is less than output.size() only at the end of the file.
  virtual size_t read(uint64_t offset, MutableByteView output) = 0;
  virtual void write(uint64_t offset, ByteView bytes) = 0;
  /// Writes the concatenation of `pieces`, which will not be read soon. Large writes, and those of whole pages, bypass
  /// the page cache where the file system has direct I/O. They are copied through `aligned_buffer`, which consists of
  /// whole pages, unless it is empty. Long runs of zeros become holes. Concurrent calls must not share a page.
  virtual void write_uncached(uint64_t offset, std::span<const ByteView> pieces, MutableByteView aligned_buffer) = 0;
  /// Extends a file that is shorter than `size` with zeros, and allocates disk space for them.
  virtual void allocate(uint64_t size) = 0;
  /// The ranges that read as zeros because they were never written, whether or not they are allocated.
  virtual std::vector<Range> list_holes() { return {}; }
  /// Describes where the bytes of `range` are on the device, if reflinks share them all. Otherwise returns nothing.
  virtual Bytes describe_shared_extents(Range /*range*/) { return {}; }
  /// Makes `hole` read as zeros, and frees its blocks. Returns false if that is refused for any reason.
  [[nodiscard]] virtual bool try_punch_hole(Range /*hole*/) { return false; }
  virtual void resize(uint64_t size) = 0;
  virtual void set_mode(uint32_t mode) = 0;
  virtual void set_modification_time(int64_t time_ns) = 0;
  /// Makes contents and size durable, but not the directory entry. After a failure, unsynced contents are undefined.
  virtual void sync() = 0;
  /// Advises the kernel to drop the synced pages among the first `size` bytes from the page cache. `size` is not 0.
  virtual void evict_cache([[maybe_unused]] uint64_t size) {}
  /// For OpenMode::kReadUncached: true if reads are known to return cached pages that cannot be evicted, because a
  /// process has mapped them and the file system has no direct I/O for the file.
  virtual bool has_pinned_pages() { return false; }

  /// Takes a flock(2) lock, held until this object is destroyed. Returns false if another File's lock conflicts.
  /// Every user who can open the file can make it fail.
  [[nodiscard]] virtual bool try_lock(LockMode mode) = 0;
  /// The same with a record lock on the whole file, which is independent of try_lock(). An exclusive one requires a
  /// file that is open for writing, so a user without write access cannot make a shared one fail.
  [[nodiscard]] virtual bool try_lock_record(LockMode mode) = 0;
  /// True if another File holds a record lock.
  virtual bool has_record_lock() = 0;
};

/// One element of FileSystem::read_files().
struct FileRead {
  std::string path;
  uint64_t offset = 0;
  MutableByteView output;
  size_t read_size = 0;  ///< The result: the number of bytes read.
};

/// Syncs the writes to many files of one file system, which need not stay open until then.
class SyncGroup {
 public:
  virtual ~SyncGroup() = default;

  /// Runs `write`, which writes to the existing file `path`. Calls may be concurrent.
  virtual void track_write(const Path& path, const std::function<void()>& write) = 0;
  /// Makes the contents, attributes and entries of the given files and directories durable. Far cheaper than one sync
  /// for each. Fails if the write-back of a completed track_write() failed, even if another process saw that first.
  virtual void sync(std::span<const Path> paths) = 0;
};

/// Detects other processes' writes to files, those through shared mappings included.
class WriteTracker {
 public:
  virtual ~WriteTracker() = default;

  /// Call before the first read of a regular file and after the last. If both calls return true, any write between
  /// them makes the status after the second call differ from that after the first.
  [[nodiscard]] virtual bool expose_writes(const Path& /*path*/) { return true; }
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual std::unique_ptr<File> open_file(const Path& path, OpenMode mode) = 0;
  /// Does not follow a final symbolic link. Returns nullopt if `path` does not exist.
  virtual std::optional<FileStatus> get_status(const Path& path) = 0;
  /// Returns the entries' names, sorted bytewise; none if `path` does not exist.
  virtual std::vector<std::string> list_directory(const Path& path) = 0;
  /// Like list_directory(), but no error counts as an empty directory.
  virtual std::vector<std::string> list_existing_directory(const Path& path) { return list_directory(path); }
  /// The size of list_directory(), in constant memory.
  virtual size_t count_directory_entries(const Path& path) { return list_directory(path).size(); }
  /// Opens and reads each file; with OpenMode::kReadUncached, many at once. A file that cannot be opened or read keeps
  /// a `read_size` of 0. Throws only if the process lacks descriptors or memory.
  virtual void read_files(std::span<FileRead> reads, OpenMode mode);
  /// See File::has_pinned_pages().
  virtual bool has_pinned_pages(const Path& path) {
    return open_file(path, OpenMode::kReadUncached)->has_pinned_pages();
  }
  virtual std::string read_symlink(const Path& path) = 0;
  /// The bytes that can still be allocated on the file system that holds `path`.
  virtual uint64_t get_free_space(const Path& path) = 0;
  /// Waits until get_free_space() includes the files that were deleted.
  virtual void wait_for_released_space(const Path& /*directory*/) {}
  /// The number of entries that can still be created there.
  virtual uint64_t get_free_inode_count(const Path& /*path*/) { return std::numeric_limits<uint64_t>::max(); }
  /// True if `path` has an access ACL, which may admit users whom its mode denies. Follows a symbolic link.
  virtual bool has_acl(const Path& /*path*/) { return false; }
  /// The permission bits of `path` that admit no further user if a copy lacks its ACL. Follows a symbolic link.
  virtual uint32_t read_acl_mode_mask(const Path& /*path*/) { return 0777; }
  /// Query the host's group database. Return nullopt for an unknown group, and throw Error if the query fails.
  virtual std::optional<std::string> find_group_name(uint32_t /*group_id*/) { return std::nullopt; }
  virtual std::optional<uint32_t> find_group_id(const std::string& /*name*/) { return std::nullopt; }
  /// Runs `action`. Returns whether a writable descriptor of the file was closed meanwhile, or nullopt if the file
  /// cannot be watched.
  [[nodiscard]] virtual std::optional<bool> detect_other_writer(const Path&, const std::function<void()>& action) {
    action();
    return false;
  }
  /// A cheap clock that advances like the one that supplies change times. A file server's may have an offset from it.
  virtual int64_t read_clock_ns();
  virtual std::unique_ptr<WriteTracker> create_write_tracker() { return std::make_unique<WriteTracker>(); }
  /// Calls `action` with each index below `count`, on up to `max_thread_count` threads, and rethrows one exception.
  virtual void run_in_parallel(size_t count, size_t /*max_thread_count*/,
                               const std::function<void(size_t index)>& action) {
    for (size_t index = 0; index < count; ++index) action(index);
  }
  /// The same for one short operation on each entry of a tree.
  void run_concurrently(size_t count, const std::function<void(size_t index)>& action);

  /// Returns false if `path` exists. The parent must exist.
  virtual bool create_directory(const Path& path) = 0;
  virtual void create_symlink(const std::string& target, const Path& path) = 0;
  /// Creates `to` as a hard link of `from`. Returns false if that is refused for any reason.
  [[nodiscard]] virtual bool try_create_hard_link(const Path& from, const Path& to) = 0;
  /// Creates `to`, with mode 0600, as a reflink of `from`: a separate file that shares its blocks until they are
  /// written. Returns false if the file system refuses the reflink.
  [[nodiscard]] virtual bool try_clone_file(const Path& from, const Path& to) = 0;
  /// Atomically replaces `to`, which must not be a non-empty directory.
  virtual void rename(const Path& from, const Path& to) = 0;
  /// Atomically swaps two existing entries.
  virtual void exchange(const Path& first, const Path& second) = 0;
  /// Removes a file, a symbolic link or an empty directory. Does nothing if `path` does not exist.
  virtual void remove(const Path& path) = 0;
  /// `path` must not be a symbolic link.
  virtual void set_mode(const Path& path, uint32_t mode) = 0;
  /// Removes the access ACL, which a new entry inherits from its directory's default ACL. Changes nothing if there is
  /// none. `path` must not be a symbolic link.
  virtual void remove_acl(const Path& /*path*/) {}
  /// Returns false if this process may not assign the group.
  [[nodiscard]] virtual bool try_set_group(const Path& path, uint32_t group_id) = 0;
  /// Does not follow a final symbolic link.
  virtual void set_modification_time(const Path& path, int64_t time_ns) = 0;

  /// Makes the entries of the directory durable.
  virtual void sync_directory(const Path& path) = 0;
  /// Makes the sizes, attributes and entries of a few files and directories durable. It can miss a write-back error,
  /// so contents need File::sync() or a SyncGroup.
  virtual void sync_paths(std::span<const Path> paths) = 0;
  /// For the file system that holds the existing `directory`. This object outlives the result.
  virtual std::unique_ptr<SyncGroup> create_sync_group(const Path& directory) = 0;
  /// Syncs the files at or below `path` and evicts them from the page cache, so that reads show what the disk holds.
  virtual void evict_cached_files(const Path& /*path*/) {}
};

}  // namespace treecast
