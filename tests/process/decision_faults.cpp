// An LD_PRELOAD library for the tests of decisions:
//   FAULT_STOP_AT_DATAGRAM  stops the process with SIGSTOP before it sends its Nth datagram of over 250 bytes. Of the
//                           messages of `revoke`, only its record is that large.
//   FAULT_STOP_AT_CHANGE    does so before the first such datagram whose size differs from that of the first. The
//   record
//                           of `revoke` changes its size when the revocation replaces the proposal.
//   FAULT_UNREADABLE_LINK   fails pread with EIO for the file that this symbolic link names, while the link exists.

#undef _FORTIFY_SOURCE  // It defines pread as an inline function.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>

extern "C" int sendmmsg(int descriptor, mmsghdr* messages, unsigned int count, int flags) {
  constexpr size_t kMaxSmallSize = 250;
  static std::atomic<int> large_count = 0;
  const char* stop_count = std::getenv("FAULT_STOP_AT_DATAGRAM");
  static std::atomic<size_t> first_size = 0;
  static std::atomic<bool> stops_at_change = std::getenv("FAULT_STOP_AT_CHANGE") != nullptr;
  for (unsigned int index = 0; index < count; ++index) {
    const size_t size = messages[index].msg_hdr.msg_iov[0].iov_len;
    if (size <= kMaxSmallSize) continue;
    const int number = ++large_count;
    if (number == 1) first_size = size;
    const bool is_change = size != first_size && stops_at_change.exchange(false);
    if (!is_change && (stop_count == nullptr || number != std::atoi(stop_count))) continue;
    std::fputs("the process is stopping\n", stderr);
    std::raise(SIGSTOP);
  }
  return static_cast<int>(syscall(SYS_sendmmsg, descriptor, messages, count, flags));
}

extern "C" ssize_t pread(int descriptor, void* output, size_t size, off_t offset) {
  const char* link = std::getenv("FAULT_UNREADABLE_LINK");
  std::error_code error;
  if (link != nullptr && std::filesystem::equivalent(link, "/proc/self/fd/" + std::to_string(descriptor), error)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, output, size, offset);
}
