// bin/treecast of the tarball and the RPM. Runs libexec/treecast with the host's glibc, or with the bundled one if the
// host's is older. The host's name service modules load into a newer glibc, but not into an older one.

#include <gnu/libc-version.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#ifdef __x86_64__
__asm__(".symver start_with_oldest_abi, __libc_start_main@GLIBC_2.2.5");
#else
__asm__(".symver start_with_oldest_abi, __libc_start_main@GLIBC_2.17");
#endif

extern "C" {

int start_with_oldest_abi(void*, int, char**, void*, void*, void*, void*);

// The default version of __libc_start_main requires glibc 2.34. The oldest one differs only for static constructors.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): the linker's --wrap defines the name.
int __wrap___libc_start_main(void* main_function, int argument_count, char** arguments, void* initializer,
                             void* finalizer, void* loader_finalizer, void* stack_end) {
  return start_with_oldest_abi(main_function, argument_count, arguments, initializer, finalizer, loader_finalizer,
                               stack_end);
}
}

namespace {

[[noreturn]] void exit_with_error(const char* subject) {
  std::fprintf(stderr, "treecast: %s: %s\n", subject, std::strerror(errno));
  std::exit(127);
}

bool is_host_glibc_older() {
  char build_version[16];
  std::snprintf(build_version, sizeof build_version, "%d.%d", __GLIBC__, __GLIBC_MINOR__);
  return strverscmp(gnu_get_libc_version(), build_version) < 0;
}

/// Returns the path of `relative_path` in the tree whose bin directory holds `launcher_path`.
char* build_tree_path(const char* launcher_path, const char* relative_path) {
  const auto directory_size = static_cast<int>(std::strrchr(launcher_path, '/') - launcher_path);
  char* path = nullptr;
  if (asprintf(&path, "%.*s/../%s", directory_size, launcher_path, relative_path) < 0) exit_with_error("asprintf");
  return path;
}

}  // namespace

int main(int argument_count, char** arguments) {
  const char* launcher_path = realpath("/proc/self/exe", nullptr);
  if (launcher_path == nullptr) exit_with_error("/proc/self/exe");
  const char* program_path = build_tree_path(launcher_path, "libexec/treecast");
  if (!is_host_glibc_older()) {
    execv(program_path, arguments);
    exit_with_error(program_path);
  }

  // Unlike LD_LIBRARY_PATH, the loader's option does not reach hooks and jobs.
  const char* loader_command[] = {build_tree_path(launcher_path, "lib/treecast/glibc/treecast"),
                                  "--library-path",
                                  build_tree_path(launcher_path, "lib/treecast/glibc"),
                                  "--argv0",
                                  launcher_path,
                                  program_path};
  const size_t arguments_size = argument_count * sizeof(char*);  // Without the program's name, with the final null.
  void* command = std::malloc(sizeof loader_command + arguments_size);
  if (command == nullptr) exit_with_error("malloc");
  std::memcpy(mempcpy(command, loader_command, sizeof loader_command), arguments + 1, arguments_size);
  execv(loader_command[0], static_cast<char**>(command));
  exit_with_error(loader_command[0]);
}
