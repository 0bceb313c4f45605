#include "storage/fs/posix_file_system.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include <thread>
#include "storage/fs/batch_read.h"
#include "storage/fs/close_watch.h"
#include "storage/fs/directory_cache.h"
#include "storage/fs/io_error.h"
#include "storage/fs/parallel_loop.h"
#include "storage/fs/pinned_pages.h"
#include "storage/fs/posix_access.h"
#include "storage/fs/posix_file.h"
#include "storage/fs/posix_sync_group.h"
#include "storage/fs/posix_write_tracker.h"

namespace treecast {
namespace {

constexpr std::chrono::milliseconds kReleasePollInterval{100};
constexpr int kMaxReleasePollCount = 50;

bool is_missing_error(int error_number) { return error_number == ENOENT || error_number == ENOTDIR; }

void visit_entry_names(const Path& path, bool may_be_missing, const std::function<void(std::string_view)>& visit) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(descriptor < 0 ? nullptr : fdopendir(descriptor), closedir);
  if (descriptor >= 0 && !directory) close(descriptor);
  while (directory) {
    errno = 0;
    const dirent* entry = readdir(directory.get());
    if (entry == nullptr) break;
    if (const std::string_view name = entry->d_name; name != "." && name != "..") visit(name);
  }
  if (errno != 0 && !(may_be_missing && errno == ENOENT)) throw_io_error("list", path, errno);
}

std::vector<std::string> read_entry_names(const Path& path, bool may_be_missing) {
  std::vector<std::string> names;
  visit_entry_names(path, may_be_missing, [&](std::string_view name) { names.emplace_back(name); });
  std::sort(names.begin(), names.end());
  return names;
}

struct statvfs get_file_system_status(const Path& path) {
  struct statvfs status {};
  check_io_result(statvfs(path.c_str(), &status), "stat the file system of", path);
  return status;
}

class PosixFileSystem final : public FileSystem {
 public:
  std::unique_ptr<File> open_file(const Path& path, OpenMode mode) override {
    if (mode == OpenMode::kStatus) return std::make_unique<PosixFile>(path, O_PATH | O_NOFOLLOW);
    if (mode == OpenMode::kRead || mode == OpenMode::kReadOnce || mode == OpenMode::kReadUncached) {
      auto file = std::make_unique<PosixFile>(path, O_RDONLY);
      if (mode == OpenMode::kReadUncached) file->bypass_cache_for_reads();
      if (mode == OpenMode::kReadOnce) file->prefer_direct_reads();
      return file;
    }
    return std::make_unique<PosixFile>(path, O_RDWR | O_CREAT | O_NOFOLLOW, mode == OpenMode::kWrite ? 0644 : 0600);
  }

  std::optional<FileStatus> get_status(const Path& path) override {
    struct stat status {};
    const auto [directory, name] = DirectoryCache::locate_path(path.native());
    const int result =
        directory == AT_FDCWD ? lstat(name, &status) : fstatat(directory, name, &status, AT_SYMLINK_NOFOLLOW);
    if (result == 0) return convert_status(status);
    if (!is_missing_error(errno)) throw_io_error("stat", path, errno);
    return std::nullopt;
  }

  std::vector<std::string> list_directory(const Path& path) override {
    return read_entry_names(path, /*may_be_missing=*/true);
  }

  std::vector<std::string> list_existing_directory(const Path& path) override {
    return read_entry_names(path, /*may_be_missing=*/false);
  }

  size_t count_directory_entries(const Path& path) override {
    size_t count = 0;
    visit_entry_names(path, /*may_be_missing=*/true, [&](std::string_view) { ++count; });
    return count;
  }

  void read_files(std::span<FileRead> reads, OpenMode mode) override {
    const DirectoryCache cache(reads.size());
    if (mode == OpenMode::kReadUncached) read_files_directly(reads);
    for (FileRead& read : reads) {
      if (read.read_size == 0) FileSystem::read_files({&read, 1}, mode);
    }
  }

  bool has_pinned_pages(const Path& path) override {
    return lacks_direct_io(path) && FileSystem::has_pinned_pages(path);
  }

  std::string read_symlink(const Path& path) override {
    std::array<char, PATH_MAX> target;
    const ssize_t size = check_io_result(readlink(path.c_str(), target.data(), target.size()), "read the link", path);
    return {target.data(), static_cast<size_t>(size)};
  }

  uint64_t get_free_space(const Path& path) override {
    const auto status = get_file_system_status(path);
    // A file system without a size limit, such as ramfs, reports no blocks at all.
    return status.f_blocks == 0 ? std::numeric_limits<uint64_t>::max() : uint64_t{status.f_bavail} * status.f_frsize;
  }

  // Btrfs frees the blocks at its next commit, and XFS in a background worker.
  void wait_for_released_space(const Path& directory) override {
    const PosixFile file(directory, O_RDONLY);
    for (int count = 0; count < kMaxReleasePollCount; ++count) {
      const uint64_t previous_size = get_free_space(directory);
      check_io_result(syncfs(file.get_descriptor()), "sync", directory);
      std::this_thread::sleep_for(kReleasePollInterval);
      if (get_free_space(directory) <= previous_size) return;
    }
  }

  uint64_t get_free_inode_count(const Path& path) override {
    const auto status = get_file_system_status(path);
    return status.f_files == 0 ? std::numeric_limits<uint64_t>::max() : status.f_favail;
  }

  bool has_acl(const Path& path) override { return has_posix_acl(path); }
  void remove_acl(const Path& path) override { remove_posix_acl(path); }
  uint32_t read_acl_mode_mask(const Path& path) override { return read_posix_acl_mode_mask(path); }
  std::optional<std::string> find_group_name(uint32_t group_id) override { return find_posix_group_name(group_id); }
  std::optional<uint32_t> find_group_id(const std::string& name) override { return find_posix_group_id(name); }

  std::optional<bool> detect_other_writer(const Path& path, const std::function<void()>& action) override {
    return detect_closed_writer(path, action);
  }

  std::unique_ptr<WriteTracker> create_write_tracker() override { return std::make_unique<PosixWriteTracker>(); }

  void run_in_parallel(size_t count, size_t max_thread_count, const std::function<void(size_t)>& action) override {
    run_on_threads(count, max_thread_count, action);
  }

  bool create_directory(const Path& path) override {
    if (mkdir(path.c_str(), 0755) == 0) return true;
    if (errno != EEXIST) throw_io_error("create the directory", path, errno);
    return false;
  }

  void create_symlink(const std::string& target, const Path& path) override {
    check_io_result(symlink(target.c_str(), path.c_str()), "create the link", path);
  }

  bool try_create_hard_link(const Path& from, const Path& to) override {
    if (!DirectoryCache::is_active()) return link(from.c_str(), to.c_str()) == 0;
    const DirectoryCache::Location source = DirectoryCache::locate_path(from.native());
    const DirectoryCache::Location target = DirectoryCache::locate_path(to.native());
    return linkat(source.directory_descriptor, source.path, target.directory_descriptor, target.path, 0) == 0;
  }

  bool try_clone_file(const Path& from, const Path& to) override {
    const PosixFile source(from, O_RDONLY);
    const PosixFile target(to, O_WRONLY | O_CREAT | O_EXCL);
    if (TEMP_FAILURE_RETRY(ioctl(target.get_descriptor(), FICLONE, source.get_descriptor())) == 0) return true;
    remove(to);
    return false;
  }

  void rename(const Path& from, const Path& to) override {
    const std::string action = "rename " + from.string() + " to";
    check_io_result(::rename(from.c_str(), to.c_str()), action, to);
  }

  void exchange(const Path& first, const Path& second) override {
    const std::string action = "exchange " + first.string() + " with";
    check_io_result(renameat2(AT_FDCWD, first.c_str(), AT_FDCWD, second.c_str(), RENAME_EXCHANGE), action, second);
  }

  void remove(const Path& path) override {
    if (std::remove(path.c_str()) != 0 && !is_missing_error(errno)) throw_io_error("remove", path, errno);
  }

  void set_mode(const Path& path, uint32_t mode) override {
    check_io_result(chmod(path.c_str(), mode), "set the mode of", path);
  }

  bool try_set_group(const Path& path, uint32_t group_id) override {
    if (lchown(path.c_str(), -1, group_id) == 0) return true;
    // EINVAL means that the user namespace does not map the group.
    if (errno != EPERM && errno != EINVAL) throw_io_error("set the group of", path, errno);
    return false;
  }

  void set_modification_time(const Path& path, int64_t time_ns) override {
    check_io_result(utimensat(AT_FDCWD, path.c_str(), build_file_times(time_ns).data(), AT_SYMLINK_NOFOLLOW),
                    "set the time of", path);
    if (const std::optional<FileStatus> status = get_status(path)) check_stored_time(path, *status, time_ns);
  }

  void sync_directory(const Path& path) override {
    // This process has changed no entry of a directory that it cannot write, and may be unable to open it.
    if (faccessat(AT_FDCWD, path.c_str(), W_OK, AT_EACCESS) != 0 && (errno == EACCES || errno == EROFS)) return;
    sync_paths({&path, 1});
  }

  void sync_paths(std::span<const Path> paths) override {
    for (const Path& path : paths) check_io_result(fsync(PosixFile(path, O_RDONLY).get_descriptor()), "sync", path);
  }

  std::unique_ptr<SyncGroup> create_sync_group(const Path& directory) override {
    return std::make_unique<PosixSyncGroup>(directory);
  }

  void evict_cached_files(const Path& root) override {
    std::vector<Path> paths;
    append_readable_files(root, paths);
    PosixSyncGroup(root).sync(paths);
    for (const Path& path : paths) {
      const int error_number = posix_fadvise(PosixFile(path, O_RDONLY).get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
      if (error_number != 0) throw_io_error("evict the cached pages of", path, error_number);
    }
  }

 private:
  void append_readable_files(const Path& path, std::vector<Path>& files) {
    if (faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0) {
      if (!is_path_error(errno)) throw_io_error("check the access to", path, errno);
      return;
    }
    const std::optional<FileStatus> status = get_status(path);
    if (status && status->type == FileType::kRegular) files.push_back(path);
    if (!status || status->type != FileType::kDirectory) return;
    for (const std::string& name : list_directory(path)) append_readable_files(path / name, files);
  }
};

}  // namespace

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system;
  return file_system;
}

}  // namespace treecast
