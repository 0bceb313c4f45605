// An LD_PRELOAD library that gives one process the faults that its environment selects:
//   FAULT_SOCKET_BUFFER_LIMIT  caps socket buffers at this many bytes, as net.core.rmem_max and wmem_max do.
//   FAULT_SYNC_TRIGGER_FILE    fails fsync and fdatasync with EIO while this file exists.
//   FAULT_SYNC_DELAY_MS        delays fsync and fdatasync.
//   FAULT_SYNC_DELAY_FILE      applies that delay only while this file exists.
//   FAULT_WRITE_BACK_FILE      fails the write-back of files with this name, so they read as zeros. As on Linux after
//                              another process has seen the error, only descriptors open during the write report it.
//   FAULT_PENDING_ERRORS       names a directory. Each of its entries fails one sync of a file with the same name.
//   FAULT_OVERLAY              makes every file system an overlayfs, whose syncfs reports no write-back error.
//   FAULT_STALE_NAME           fails lstat and fopen of the entries with this name with ESTALE.
//   FAULT_LINK_DENIED          fails link with EACCES, as a security module can.
//   FAULT_SET_ID_DENIED        fails chmod with EPERM if the mode has a set-ID bit, as RestrictSUIDSGID does.

#include <dlfcn.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

constexpr int kMaxDescriptorCount = 4096;
std::atomic<bool> has_file_error[kMaxDescriptorCount];
std::atomic<bool> has_file_system_error[kMaxDescriptorCount];

bool take_error(std::atomic<bool>* errors, int descriptor) {
  return descriptor >= 0 && descriptor < kMaxDescriptorCount && errors[descriptor].exchange(false);
}

void record_write_back_error(int written_descriptor) {
  struct stat written {};
  fstat(written_descriptor, &written);
  for (int descriptor = 0; descriptor < kMaxDescriptorCount; ++descriptor) {
    struct stat status {};
    if (syscall(SYS_fstat, descriptor, &status) != 0 || status.st_dev != written.st_dev) continue;
    has_file_system_error[descriptor] = std::getenv("FAULT_OVERLAY") == nullptr;
    if (status.st_ino == written.st_ino) has_file_error[descriptor] = true;
  }
}

int fail_with(int error_number) {
  errno = error_number;
  return -1;
}

std::filesystem::path get_file_name(int descriptor) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)).filename();
}

int run_sync_call(long call_number, int descriptor) {
  const char* delay_ms = std::getenv("FAULT_SYNC_DELAY_MS");
  const char* delay_path = std::getenv("FAULT_SYNC_DELAY_FILE");
  if (delay_ms != nullptr && (delay_path == nullptr || access(delay_path, F_OK) == 0))
    usleep(std::atoi(delay_ms) * 1000);
  const char* trigger_path = std::getenv("FAULT_SYNC_TRIGGER_FILE");
  if (trigger_path != nullptr && access(trigger_path, F_OK) == 0) return fail_with(EIO);
  const char* directory = std::getenv("FAULT_PENDING_ERRORS");
  if (directory != nullptr && std::filesystem::remove(directory / get_file_name(descriptor))) return fail_with(EIO);
  if (take_error(has_file_error, descriptor)) return fail_with(EIO);
  return static_cast<int>(syscall(call_number, descriptor));
}

bool is_stale(const char* path) {
  const char* name = std::getenv("FAULT_STALE_NAME");
  return name != nullptr && std::filesystem::path(path).filename() == name;
}

}  // namespace

extern "C" int lstat(const char* path, struct stat* status) noexcept {
  return is_stale(path) ? fail_with(ESTALE) : fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

extern "C" FILE* fopen64(const char* path, const char* mode) {
  if (!is_stale(path)) return std::fopen(path, mode);
  errno = ESTALE;
  return nullptr;
}

extern "C" int link(const char* from, const char* to) noexcept {
  return std::getenv("FAULT_LINK_DENIED") != nullptr ? fail_with(EACCES) : linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
}

extern "C" int chmod(const char* path, mode_t mode) noexcept {
  if (std::getenv("FAULT_SET_ID_DENIED") != nullptr && (mode & (S_ISUID | S_ISGID)) != 0) return fail_with(EPERM);
  return fchmodat(AT_FDCWD, path, mode, 0);
}

extern "C" int fsync(int descriptor) { return run_sync_call(SYS_fsync, descriptor); }

extern "C" int fdatasync(int descriptor) { return run_sync_call(SYS_fdatasync, descriptor); }

extern "C" int syncfs(int descriptor) noexcept {
  if (take_error(has_file_system_error, descriptor)) return fail_with(EIO);
  return static_cast<int>(syscall(SYS_syncfs, descriptor));
}

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  const char* name = std::getenv("FAULT_WRITE_BACK_FILE");
  if (name == nullptr || get_file_name(descriptor) != name) {
    return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
  }
  record_write_back_error(descriptor);
  return syscall(SYS_pwrite64, descriptor, std::string(size, '\0').data(), size, offset);
}

extern "C" int close(int descriptor) {
  take_error(has_file_error, descriptor);
  take_error(has_file_system_error, descriptor);
  // ThreadSanitizer's wrapper must see the call.
  static const auto close_descriptor = reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "close"));
  return close_descriptor(descriptor);
}

extern "C" int fstatfs(int descriptor, struct statfs* status) noexcept {
  const int result = static_cast<int>(syscall(SYS_fstatfs, descriptor, status));
  if (std::getenv("FAULT_OVERLAY") != nullptr) status->f_type = OVERLAYFS_SUPER_MAGIC;
  return result;
}

// Hides the wrapper of libfaketime 0.9.10, which shifts absolute CLOCK_MONOTONIC timers as if they were wall-clock
// ones.
extern "C" int timerfd_settime(int descriptor, int flags, const itimerspec* value, itimerspec* old_value) noexcept {
  return static_cast<int>(syscall(SYS_timerfd_settime, descriptor, flags, value, old_value));
}

extern "C" int setsockopt(int descriptor, int level, int option, const void* value, socklen_t value_size) noexcept {
  const char* limit = std::getenv("FAULT_SOCKET_BUFFER_LIMIT");
  int granted_size = 0;
  if (limit != nullptr && level == SOL_SOCKET) {
    if (option == SO_RCVBUFFORCE || option == SO_SNDBUFFORCE) return fail_with(EPERM);
    if (option == SO_RCVBUF || option == SO_SNDBUF) {
      granted_size = std::min(*static_cast<const int*>(value), std::atoi(limit));
      value = &granted_size;
    }
  }
  return static_cast<int>(syscall(SYS_setsockopt, descriptor, level, option, value, value_size));
}
