#pragma once

// The state behind MemoryFileSystem: inodes with a visible and a durable version, and the changes between the two.

#include <map>
#include <random>

#include "support/memory_file_system.h"

namespace treecast {

using InodeNumber = uint64_t;
constexpr InodeNumber kNoInode = 0;
constexpr InodeNumber kRootInode = 1;

struct MemoryInode {
  struct Version {
    Bytes contents;  ///< A file's bytes or a link's target.
    std::map<std::string, InodeNumber> entries;
    uint32_t mode = 0;
    uint32_t group_id = 0;
    int64_t modification_time_ns = 0;
  };
  /// Writes `bytes` at `offset` or, if `bytes` is empty, sets the size to `offset`.
  struct Write {
    uint64_t offset = 0;
    Bytes bytes;

    void apply_to(Bytes& contents) const;
  };

  FileType type = FileType::kRegular;
  Version visible;
  Version durable;
  std::vector<Write> unsynced_writes;
  int64_t change_time_ns = 0;
  uint32_t link_count = 0;       ///< The visible entries that name it.
  bool has_lost_writes = false;  ///< A failed sync left visible bytes that are not on the disk.
};

/// Points one directory entry to `inode`, or removes it if that is kNoInode.
struct EntryChange {
  InodeNumber directory = kNoInode;
  std::string name;
  InodeNumber inode = kNoInode;
};
/// Changes that become durable together, such as the two halves of a rename.
using DirectoryOperation = std::vector<EntryChange>;

using LockTable = std::map<const File*, std::pair<InodeNumber, LockMode>>;

struct MemoryDisk {
  MemoryDisk();

  InodeNumber create_inode(FileType type, ByteView contents = {});
  /// Returns kNoInode if `path` does not exist.
  InodeNumber resolve_path(const Path& path, bool follows_final_link) const;
  FileStatus get_status(InodeNumber number) const;
  uint64_t get_free_space() const;
  /// Throws if the fault injector fails the operation.
  void inject_fault(FileOperation operation, const Path& path) const;

  void apply_operation(DirectoryOperation operation);
  void sync_contents(InodeNumber number, const Path& path);
  void sync_attributes(InodeNumber number);
  void sync_entries(InodeNumber directory);
  /// Makes a random part of the unsynced state durable.
  void sync_randomly(std::mt19937_64& random);
  void discard_unsynced_state();

  std::map<InodeNumber, MemoryInode> inodes;
  std::vector<DirectoryOperation> unsynced_operations;
  int64_t clock_ns = 0;  ///< Advances with every change.
  std::optional<uint64_t> capacity;
  StorageSharing sharing = StorageSharing::kHardLinks;
  MemoryFileSystem::FaultInjector fault_injector;
  LockTable locks;
  LockTable record_locks;

 private:
  /// Adds the entries at and below `directory` to the link counts.
  void count_links(InodeNumber directory);
  uint64_t count_used_bytes(InodeNumber number) const;
  /// Makes the selected operations durable, with the earlier ones that changed the same entries.
  void sync_operations(const std::function<bool(const EntryChange&)>& is_selected);
};

}  // namespace treecast
