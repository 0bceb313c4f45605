/// Forwards Ethernet frames between two existing tap devices after a fixed delay, for kernels without netem.
///
/// Usage: delay_line TAP_A TAP_B DELAY_MICROSECONDS
/// Prints one line when both devices are attached, and exits at the end of stdin.

#include <err.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxFrameBytes = 65536;
constexpr int kMaxReadsPerIteration = 64;
/// Polling batches the frames: a wake-up for each would cost more than forwarding it.
constexpr std::chrono::microseconds kPollInterval{100};

struct Frame {
  Clock::time_point deadline;
  std::vector<char> bytes;
};

int open_tap(const char* name) {
  ifreq request{};
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  std::snprintf(request.ifr_name, sizeof request.ifr_name, "%s", name);
  const int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (descriptor < 0 || ioctl(descriptor, TUNSETIFF, &request) < 0) err(1, "cannot attach to tap device %s", name);
  return descriptor;
}

[[noreturn]] void forward_frames(int input, int output, std::chrono::microseconds delay) {
  std::deque<Frame> queue;
  std::vector<char> buffer(kMaxFrameBytes);
  for (;;) {
    if (queue.empty()) {
      pollfd readable{input, POLLIN, 0};
      poll(&readable, 1, -1);
    }
    int read_count = 0;
    for (; read_count < kMaxReadsPerIteration; ++read_count) {
      const ssize_t size = read(input, buffer.data(), buffer.size());
      if (size <= 0) break;
      queue.push_back({Clock::now() + delay, {buffer.begin(), buffer.begin() + size}});
    }
    for (const auto now = Clock::now(); !queue.empty() && queue.front().deadline <= now; queue.pop_front()) {
      const std::vector<char>& bytes = queue.front().bytes;
      if (write(output, bytes.data(), bytes.size()) < 0) warn("dropped a frame of %zu bytes", bytes.size());
    }
    if (read_count < kMaxReadsPerIteration) std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) errx(2, "usage: delay_line TAP_A TAP_B DELAY_MICROSECONDS");
  const int first_tap = open_tap(argv[1]);
  const int second_tap = open_tap(argv[2]);
  const std::chrono::microseconds delay{std::atol(argv[3])};
  std::thread(forward_frames, first_tap, second_tap, delay).detach();
  std::thread(forward_frames, second_tap, first_tap, delay).detach();
  std::puts("ready");
  std::fflush(stdout);
  while (std::getchar() != EOF) {
  }
  std::_Exit(0);
}
