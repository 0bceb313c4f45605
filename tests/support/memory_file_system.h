#pragma once

#include <functional>

#include "storage/fs/file_system.h"

namespace treecast {

enum class FileOperation : uint8_t {
  kRead,
  kWrite,  ///< Any change of contents, attributes or directory entries.
  kSync,
};

/// The best that a file system offers. A reflink counts towards the capacity like a copy.
enum class StorageSharing : uint8_t { kNone, kHardLinks, kReflinks };

struct MemoryDisk;

/// A file system in RAM that injects faults, for tests and the simulator. Not thread-safe. Relative paths start at
/// the root. A copy is an independent snapshot, with the same unsynced state and without the fault injector.
class MemoryFileSystem : public FileSystem {
 public:
  /// Called before each operation; returning true fails it with an I/O error. After a failed File::sync(), the
  /// unsynced writes stay readable but never become durable, as on Linux.
  using FaultInjector = std::function<bool(FileOperation operation, const Path& path)>;

  MemoryFileSystem();
  MemoryFileSystem(const MemoryFileSystem& other);
  /// Restores a snapshot. Files that are open keep referring to the replaced state.
  MemoryFileSystem& operator=(const MemoryFileSystem& other);

  /// Simulates a power loss. `seed` selects which unsynced writes, attributes and directory operations are kept,
  /// dropped or torn. Releases all locks; files that are open no longer affect the file system.
  void crash(uint64_t seed);
  /// Returns the state after a power loss that drops everything unsynced.
  MemoryFileSystem copy_durable_state() const;

  void set_fault_injector(FaultInjector injector);
  /// An operation that would raise the total size of all files above `byte_count` fails with ENOSPC.
  void set_capacity(uint64_t byte_count);
  void set_storage_sharing(StorageSharing sharing);
  /// Advances the clock that supplies change times.
  void advance_clock(int64_t duration_ns);
  /// Inverts one stored byte without changing the file's times. `offset` is below the file's size.
  void corrupt_byte(const Path& path, uint64_t offset);
  /// Changes only the size on the disk, as a failed resize does on XFS. No sync corrects it.
  void set_durable_size(const Path& path, uint64_t size);
  /// The paths of all regular files below `directory`, sorted.
  std::vector<Path> list_files_recursively(const Path& directory);

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode) override;
  std::optional<FileStatus> get_status(const Path& path) override;
  std::vector<std::string> list_directory(const Path& path) override;
  std::string read_symlink(const Path& path) override;
  int64_t read_clock_ns() override;
  uint64_t get_free_space(const Path& path) override;
  bool create_directory(const Path& path) override;
  void create_symlink(const std::string& target, const Path& path) override;
  bool try_create_hard_link(const Path& from, const Path& to) override;
  bool try_clone_file(const Path& from, const Path& to) override;
  void rename(const Path& from, const Path& to) override;
  void exchange(const Path& first, const Path& second) override;
  void remove(const Path& path) override;
  void set_mode(const Path& path, uint32_t mode) override;
  bool try_set_group(const Path& path, uint32_t group_id) override;
  void set_modification_time(const Path& path, int64_t time_ns) override;
  void sync_directory(const Path& path) override;
  void sync_paths(std::span<const Path> paths) override;
  std::unique_ptr<SyncGroup> create_sync_group(const Path& directory) override;

 private:
  std::shared_ptr<MemoryDisk> disk_;
};

}  // namespace treecast
