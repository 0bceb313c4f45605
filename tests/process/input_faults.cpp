// An LD_PRELOAD library that gives a sender's inputs the faults that its environment selects:
//   FAULT_UNLISTABLE_NAME  fails the listing of the directories with this name with ENOENT, as a failed automount does.
//   FAULT_RESOLVER_STATUS  fails getaddrinfo with this status, without a query.
//   FAULT_GROUP_ERROR      fails getgrgid_r and getgrnam_r with this error number; 0 means "not found".
//   FAULT_REMOVED_NAME     removes the empty directories with this name just before their lstat.
//   FAULT_BLOCKED_LSTAT    blocks lstat of the entries with this name forever, as a hard NFS mount does.
//   FAULT_BLOCKED_READ     does the same to pread of the files with this name.
//   FAULT_SLOW_PREFIX      delays pread and fstatfs of the files whose names start with it, and logs their overlap.
//   FAULT_SLOW_MS          sets that delay. The default is 50.
//   FAULT_LONG_HASH_RELEASE   blocks the hashing of inputs that are longer than any chunk until this file exists.
//   FAULT_NFS4_ACL_DIRECTORY  has the attribute "system.nfs4_acl" of each entry, in a file with the entry's name.

#undef _FORTIFY_SOURCE  // It defines pread as an inline function.

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <grp.h>
#include <netdb.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

namespace {

template <typename Function>
Function* find_next_definition(Function*, const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

bool is_selected(const char* variable, const std::filesystem::path& path) {
  const char* name = std::getenv(variable);
  return name != nullptr && path.filename() == name;
}

std::filesystem::path get_path(int descriptor) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
}

void block_if_selected(const char* variable, const std::filesystem::path& path) {
  if (!is_selected(variable, path)) return;
  std::fputs("the call is blocked\n", stderr);
  while (true) pause();
}

void delay_if_selected(const char* function_name, int descriptor, std::atomic<int>& call_count) {
  const char* prefix = std::getenv("FAULT_SLOW_PREFIX");
  if (prefix == nullptr || get_path(descriptor).filename().string().rfind(prefix, 0) != 0) return;
  std::fprintf(stderr, "%d calls of %s overlap\n", ++call_count, function_name);
  const char* delay_ms = std::getenv("FAULT_SLOW_MS");
  usleep((delay_ms != nullptr ? std::atoi(delay_ms) : 50) * 1000);
  --call_count;
}

}  // namespace

extern "C" DIR* fdopendir(int descriptor) {
  if (!is_selected("FAULT_UNLISTABLE_NAME", get_path(descriptor)))
    return find_next_definition(fdopendir, "fdopendir")(descriptor);
  errno = ENOENT;
  return nullptr;
}

extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** result) {
  if (const char* status = std::getenv("FAULT_RESOLVER_STATUS")) return std::atoi(status);
  return find_next_definition(getaddrinfo, "getaddrinfo")(host, service, hints, result);
}

extern "C" int getgrgid_r(gid_t group_id, group* entry, char* buffer, size_t size, group** result) {
  *result = nullptr;
  if (const char* error_number = std::getenv("FAULT_GROUP_ERROR")) return std::atoi(error_number);
  return find_next_definition(getgrgid_r, "getgrgid_r")(group_id, entry, buffer, size, result);
}

extern "C" int getgrnam_r(const char* name, group* entry, char* buffer, size_t size, group** result) {
  *result = nullptr;
  if (const char* error_number = std::getenv("FAULT_GROUP_ERROR")) return std::atoi(error_number);
  return find_next_definition(getgrnam_r, "getgrnam_r")(name, entry, buffer, size, result);
}

extern "C" ssize_t getxattr(const char* path, const char* name, void* value, size_t size) noexcept {
  const char* directory = std::getenv("FAULT_NFS4_ACL_DIRECTORY");
  const std::filesystem::path acl_path = (directory ? directory : "") / std::filesystem::path(path).filename();
  if (directory == nullptr || name != std::string("system.nfs4_acl") || !is_regular_file(acl_path))
    return find_next_definition(getxattr, "getxattr")(path, name, value, size);
  std::ifstream(acl_path).read(static_cast<char*>(value), static_cast<std::streamsize>(size));
  return static_cast<ssize_t>(file_size(acl_path));
}

extern "C" int lstat(const char* path, struct stat* status) noexcept {
  block_if_selected("FAULT_BLOCKED_LSTAT", path);
  if (is_selected("FAULT_REMOVED_NAME", path)) rmdir(path);
  return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

extern "C" ssize_t pread(int descriptor, void* output, size_t size, off_t offset) {
  block_if_selected("FAULT_BLOCKED_READ", get_path(descriptor));
  static std::atomic<int> call_count;
  delay_if_selected("pread", descriptor, call_count);
  return find_next_definition(pread, "pread")(descriptor, output, size, offset);
}

extern "C" int fstatfs(int descriptor, struct statfs* status) noexcept {
  static std::atomic<int> call_count;
  delay_if_selected("fstatfs", descriptor, call_count);
  return find_next_definition(fstatfs, "fstatfs")(descriptor, status);
}

// NOLINTNEXTLINE(readability-identifier-naming): the name is OpenSSL's.
extern "C" int EVP_DigestUpdate(void* context, const void* input, size_t size) {
  const char* release_path = size > 65'536 ? std::getenv("FAULT_LONG_HASH_RELEASE") : nullptr;
  while (release_path != nullptr && access(release_path, F_OK) != 0) usleep(10'000);
  static auto* const update = find_next_definition(EVP_DigestUpdate, "EVP_DigestUpdate");
  return update(context, input, size);
}
