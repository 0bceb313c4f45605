// An LD_PRELOAD library that gives one process the faults that its environment selects:
//   FAULT_SOCKET_BUFFER_LIMIT  caps socket buffers at this many bytes, as net.core.rmem_max and wmem_max do.
//   FAULT_SYNC_TRIGGER_FILE    fails fsync and fdatasync with EIO while this file exists.
//   FAULT_SYNC_DELAY_MS        delays fsync and fdatasync.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>

namespace {

int fail_with(int error_number) {
  errno = error_number;
  return -1;
}

int run_sync_call(long call_number, int descriptor) {
  if (const char* delay_ms = std::getenv("FAULT_SYNC_DELAY_MS")) usleep(std::atoi(delay_ms) * 1000);
  const char* trigger_path = std::getenv("FAULT_SYNC_TRIGGER_FILE");
  if (trigger_path != nullptr && access(trigger_path, F_OK) == 0) return fail_with(EIO);
  return static_cast<int>(syscall(call_number, descriptor));
}

}  // namespace

extern "C" int fsync(int descriptor) { return run_sync_call(SYS_fsync, descriptor); }

extern "C" int fdatasync(int descriptor) { return run_sync_call(SYS_fdatasync, descriptor); }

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
