// An LD_PRELOAD library that blocks fsync and fdatasync while the file FAULT_SYNC_BLOCK_FILE exists.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

namespace {

int sync_when_unblocked(long call_number, int descriptor) {
  const char* trigger_path = std::getenv("FAULT_SYNC_BLOCK_FILE");
  while (trigger_path != nullptr && access(trigger_path, F_OK) == 0) usleep(10'000);
  return static_cast<int>(syscall(call_number, descriptor));
}

}  // namespace

extern "C" int fsync(int descriptor) { return sync_when_unblocked(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_when_unblocked(SYS_fdatasync, descriptor); }
