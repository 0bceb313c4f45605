#include "support/memory_file_system.h"

#include "storage/fs/io_error.h"
#include "storage/fs/pieces.h"
#include "support/memory_disk.h"

namespace treecast {
namespace {

MemoryInode::Version& change_attributes(MemoryDisk& disk, InodeNumber number, const Path& path) {
  disk.inject_fault(FileOperation::kWrite, path);
  MemoryInode& inode = disk.inodes.at(number);
  inode.change_time_ns = ++disk.clock_ns;
  return inode.visible;
}

bool is_write_mode(OpenMode mode) { return mode == OpenMode::kWrite || mode == OpenMode::kWritePrivate; }

class MemoryFile final : public File {
 public:
  MemoryFile(std::shared_ptr<MemoryDisk> disk, InodeNumber number, Path path, OpenMode mode)
      : disk_(std::move(disk)),
        number_(number),
        inode_(disk_->inodes.at(number)),
        path_(std::move(path)),
        mode_(mode) {}
  ~MemoryFile() override {
    disk_->locks.erase(this);
    disk_->record_locks.erase(this);
  }

  FileStatus get_status() override { return disk_->get_status(number_); }

  size_t read(uint64_t offset, MutableByteView output) override {
    disk_->inject_fault(FileOperation::kRead, path_);
    if (inode_.type != FileType::kRegular) throw_io_error("read", path_, EISDIR);
    const bool bypasses_cache = mode_ == OpenMode::kReadUncached && inode_.has_lost_writes;
    const Bytes disk_contents = bypasses_cache ? build_disk_contents() : Bytes();
    const Bytes& contents = bypasses_cache ? disk_contents : inode_.visible.contents;
    if (offset >= contents.size()) return 0;
    const size_t size = std::min<uint64_t>(output.size(), contents.size() - offset);
    std::copy_n(contents.begin() + offset, size, output.begin());
    return size;
  }

  void write(uint64_t offset, ByteView bytes) override { write_uncached(offset, {&bytes, 1}, {}); }

  void write_uncached(uint64_t offset, std::span<const ByteView> pieces, MutableByteView) override {
    Bytes bytes;
    append_pieces(pieces, bytes);
    if (!bytes.empty()) apply_write({offset, std::move(bytes)});
  }

  void allocate(uint64_t size) override {
    if (size > inode_.visible.contents.size()) resize(size);
  }

  void resize(uint64_t size) override { apply_write({size, {}}); }
  void set_mode(uint32_t mode) override { change_attributes(*disk_, number_, path_).mode = mode; }
  void set_modification_time(int64_t time_ns) override {
    change_attributes(*disk_, number_, path_).modification_time_ns = time_ns;
  }
  void sync() override { disk_->sync_contents(number_, path_); }

  bool try_lock(LockMode mode) override { return try_add_lock(disk_->locks, mode); }
  bool try_lock_record(LockMode mode) override { return try_add_lock(disk_->record_locks, mode); }
  bool has_record_lock() override { return has_conflict(disk_->record_locks, LockMode::kExclusive); }

 private:
  /// What the disk would hold after the write-back of the dirty pages.
  Bytes build_disk_contents() const {
    Bytes contents = inode_.durable.contents;
    for (const MemoryInode::Write& change : inode_.unsynced_writes) change.apply_to(contents);
    return contents;
  }

  bool has_conflict(const LockTable& locks, LockMode mode) const {
    return std::ranges::any_of(locks, [&](const auto& entry) {
      const auto& [number, other_mode] = entry.second;
      const bool is_exclusive = mode == LockMode::kExclusive || other_mode == LockMode::kExclusive;
      return entry.first != this && number == number_ && is_exclusive;
    });
  }

  bool try_add_lock(LockTable& locks, LockMode mode) const {
    if (has_conflict(locks, mode)) return false;
    locks[this] = {number_, mode};
    return true;
  }

  void apply_write(MemoryInode::Write change) {
    if (!is_write_mode(mode_)) throw_io_error("write", path_, EBADF);
    disk_->inject_fault(FileOperation::kWrite, path_);
    const Range extension{inode_.visible.contents.size(), change.offset + change.bytes.size()};
    if (extension.size() > disk_->get_free_space()) throw_io_error("write", path_, ENOSPC);
    change.apply_to(inode_.visible.contents);
    inode_.change_time_ns = inode_.visible.modification_time_ns = ++disk_->clock_ns;
    inode_.unsynced_writes.push_back(std::move(change));
  }

  std::shared_ptr<MemoryDisk> disk_;
  InodeNumber number_;
  MemoryInode& inode_;
  Path path_;
  OpenMode mode_;
};

class MemorySyncGroup final : public SyncGroup {
 public:
  explicit MemorySyncGroup(FileSystem& file_system) : file_system_(file_system) {}

  void track_write(const Path&, const std::function<void()>& write) override { write(); }
  void sync(std::span<const Path> paths) override { file_system_.sync_paths(paths); }

 private:
  FileSystem& file_system_;
};

InodeNumber find_inode(const MemoryDisk& disk, const Path& path, bool follows_final_link = true) {
  const InodeNumber number = disk.resolve_path(path, follows_final_link);
  if (number == kNoInode) throw_io_error("open", path, ENOENT);
  return number;
}

/// Returns the change that points `path` to `inode`.
EntryChange make_change(const MemoryDisk& disk, const Path& path, InodeNumber inode) {
  disk.inject_fault(FileOperation::kWrite, path);
  const InodeNumber directory = find_inode(disk, path.parent_path());
  if (disk.inodes.at(directory).type != FileType::kDirectory) throw_io_error("create", path, ENOTDIR);
  return {directory, path.filename(), inode};
}

/// Returns false if `path` exists.
bool create_entry(MemoryDisk& disk, const Path& path, FileType type, ByteView contents = {}) {
  if (disk.resolve_path(path, false) != kNoInode) return false;
  disk.apply_operation({make_change(disk, path, disk.create_inode(type, contents))});
  return true;
}

void require_no_entries(const MemoryDisk& disk, const Path& path) {
  const InodeNumber number = disk.resolve_path(path, false);
  if (number != kNoInode && !disk.inodes.at(number).visible.entries.empty()) throw_io_error("remove", path, ENOTEMPTY);
}

std::shared_ptr<MemoryDisk> copy_disk(const MemoryDisk& disk, MemoryFileSystem::FaultInjector fault_injector) {
  auto copy = std::make_shared<MemoryDisk>(disk);
  copy->locks.clear();
  copy->record_locks.clear();
  copy->fault_injector = std::move(fault_injector);
  return copy;
}

}  // namespace

MemoryFileSystem::MemoryFileSystem() : disk_(std::make_shared<MemoryDisk>()) {}

MemoryFileSystem::MemoryFileSystem(const MemoryFileSystem& other) : disk_(copy_disk(*other.disk_, nullptr)) {}

MemoryFileSystem& MemoryFileSystem::operator=(const MemoryFileSystem& other) {
  if (this != &other) disk_ = copy_disk(*other.disk_, disk_->fault_injector);
  return *this;
}

void MemoryFileSystem::crash(uint64_t seed) {
  disk_ = copy_disk(*disk_, disk_->fault_injector);
  std::mt19937_64 random(seed);
  disk_->sync_randomly(random);
  disk_->discard_unsynced_state();
}

MemoryFileSystem MemoryFileSystem::copy_durable_state() const {
  MemoryFileSystem copy(*this);
  copy.disk_->discard_unsynced_state();
  return copy;
}

void MemoryFileSystem::set_fault_injector(FaultInjector injector) { disk_->fault_injector = std::move(injector); }

void MemoryFileSystem::set_capacity(uint64_t byte_count) { disk_->capacity = byte_count; }

void MemoryFileSystem::set_storage_sharing(StorageSharing sharing) { disk_->sharing = sharing; }

void MemoryFileSystem::advance_clock(int64_t duration_ns) { disk_->clock_ns += duration_ns; }

int64_t MemoryFileSystem::read_clock_ns() { return disk_->clock_ns; }

void MemoryFileSystem::set_durable_size(const Path& path, uint64_t size) {
  disk_->inodes.at(find_inode(*disk_, path)).durable.contents.resize(size);
}

void MemoryFileSystem::corrupt_byte(const Path& path, uint64_t offset) {
  MemoryInode& inode = disk_->inodes.at(find_inode(*disk_, path));
  inode.visible.contents.at(offset) ^= 0xff;
  if (offset < inode.durable.contents.size()) inode.durable.contents[offset] ^= 0xff;
}

std::vector<Path> MemoryFileSystem::list_files_recursively(const Path& directory) {
  std::vector<Path> paths;
  for (const std::string& name : list_directory(directory)) {
    const FileType type = get_status(directory / name)->type;
    if (type == FileType::kRegular) paths.push_back(directory / name);
    if (type != FileType::kDirectory) continue;
    for (Path& path : list_files_recursively(directory / name)) paths.push_back(std::move(path));
  }
  return paths;
}

std::unique_ptr<File> MemoryFileSystem::open_file(const Path& path, OpenMode mode) {
  if (is_write_mode(mode)) create_entry(*disk_, path, FileType::kRegular);
  const InodeNumber number = find_inode(*disk_, path, !is_write_mode(mode) && mode != OpenMode::kStatus);
  const FileType type = disk_->inodes.at(number).type;
  if (is_write_mode(mode) && type != FileType::kRegular) {
    throw_io_error("open", path, type == FileType::kSymlink ? ELOOP : EISDIR);
  }
  return std::make_unique<MemoryFile>(disk_, number, path, mode);
}

std::optional<FileStatus> MemoryFileSystem::get_status(const Path& path) {
  const InodeNumber number = disk_->resolve_path(path, false);
  return number == kNoInode ? std::nullopt : std::optional(disk_->get_status(number));
}

std::vector<std::string> MemoryFileSystem::list_directory(const Path& path) {
  std::vector<std::string> names;
  const InodeNumber number = disk_->resolve_path(path, true);
  if (number == kNoInode) return names;
  const MemoryInode& inode = disk_->inodes.at(number);
  if (inode.type != FileType::kDirectory) throw_io_error("list", path, ENOTDIR);
  for (const auto& entry : inode.visible.entries) names.push_back(entry.first);
  return names;
}

std::string MemoryFileSystem::read_symlink(const Path& path) {
  const MemoryInode& inode = disk_->inodes.at(find_inode(*disk_, path, false));
  if (inode.type != FileType::kSymlink) throw_io_error("read the link", path, EINVAL);
  return std::string(as_text(inode.visible.contents));
}

uint64_t MemoryFileSystem::get_free_space(const Path&) { return disk_->get_free_space(); }

bool MemoryFileSystem::create_directory(const Path& path) { return create_entry(*disk_, path, FileType::kDirectory); }

void MemoryFileSystem::create_symlink(const std::string& target, const Path& path) {
  if (!create_entry(*disk_, path, FileType::kSymlink, as_bytes(target))) throw_io_error("create", path, EEXIST);
}

bool MemoryFileSystem::try_create_hard_link(const Path& from, const Path& to) {
  if (disk_->sharing == StorageSharing::kNone) return false;
  if (get_status(to)) throw_io_error("create", to, EEXIST);
  disk_->apply_operation({make_change(*disk_, to, find_inode(*disk_, from, false))});
  return true;
}

bool MemoryFileSystem::try_clone_file(const Path& from, const Path& to) {
  if (disk_->sharing != StorageSharing::kReflinks) return false;
  if (get_status(to)) throw_io_error("create", to, EEXIST);
  const Bytes& contents = disk_->inodes.at(find_inode(*disk_, from)).visible.contents;
  open_file(to, OpenMode::kWritePrivate)->write(0, contents);
  return true;
}

void MemoryFileSystem::rename(const Path& from, const Path& to) {
  require_no_entries(*disk_, to);
  const InodeNumber number = find_inode(*disk_, from, false);
  disk_->apply_operation({make_change(*disk_, from, kNoInode), make_change(*disk_, to, number)});
}

void MemoryFileSystem::exchange(const Path& first, const Path& second) {
  disk_->apply_operation({make_change(*disk_, first, find_inode(*disk_, second, false)),
                          make_change(*disk_, second, find_inode(*disk_, first, false))});
}

void MemoryFileSystem::remove(const Path& path) {
  require_no_entries(*disk_, path);
  if (get_status(path)) disk_->apply_operation({make_change(*disk_, path, kNoInode)});
}

void MemoryFileSystem::set_mode(const Path& path, uint32_t mode) {
  change_attributes(*disk_, find_inode(*disk_, path, false), path).mode = mode;
}

bool MemoryFileSystem::try_set_group(const Path& path, uint32_t group_id) {
  change_attributes(*disk_, find_inode(*disk_, path, false), path).group_id = group_id;
  return true;
}

void MemoryFileSystem::set_modification_time(const Path& path, int64_t time_ns) {
  change_attributes(*disk_, find_inode(*disk_, path, false), path).modification_time_ns = time_ns;
}

void MemoryFileSystem::sync_directory(const Path& path) { sync_paths({&path, 1}); }

void MemoryFileSystem::sync_paths(std::span<const Path> paths) {
  for (const Path& path : paths) {
    const InodeNumber number = find_inode(*disk_, path, /*follows_final_link=*/false);
    disk_->sync_contents(number, path);
    disk_->sync_attributes(number);
    disk_->sync_entries(number);
  }
}

std::unique_ptr<SyncGroup> MemoryFileSystem::create_sync_group(const Path&) {
  return std::make_unique<MemorySyncGroup>(*this);
}

}  // namespace treecast
