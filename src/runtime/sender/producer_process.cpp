#include "runtime/sender/producer_process.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>
#include <utility>

#include "base/process.h"
#include "base/time.h"
#include "runtime/spawn.h"

namespace treecast {
namespace {

constexpr Duration kTerminationTimeout = 5s;

}  // namespace

ProducerProcess::ProducerProcess(const std::vector<std::string>& command, uint64_t input_offset,
                                 const std::string& base) {
  std::array<int, 2> pipe_ends{};
  check_system_call(pipe2(pipe_ends.data(), O_CLOEXEC), "pipe2");
  output_.emplace(pipe_ends[0], "pipe2");
  const Descriptor write_end(pipe_ends[1], "pipe2");
  process_id_ =
      spawn_process(command, {{"TREECAST_INPUT_OFFSET", std::to_string(input_offset)}, {"TREECAST_STREAM_BASE", base}},
                    {{STDOUT_FILENO, write_end.get()}}, true);
}

ProducerProcess::~ProducerProcess() {
  const auto is_running = [this] { return waitpid(process_id_, nullptr, WNOHANG) == 0; };
  if (exit_code_ || !is_running()) return;
  poll_termination(TimePoint::clock::now());
  output_.reset();  // Unblocks a write to the full pipe.
  while (is_running()) {
    poll_termination(TimePoint::clock::now());
    std::this_thread::sleep_for(5ms);
  }
}

bool ProducerProcess::poll_termination(TimePoint now) {
  if (!kill_time_) {
    kill(-process_id_, SIGTERM);
    kill_time_ = now + kTerminationTimeout;
  }
  if (now >= *kill_time_ && !std::exchange(is_killed_, true)) kill(-process_id_, SIGKILL);
  return is_killed_;
}

std::optional<int> ProducerProcess::poll_exit_code() {
  int status = 0;
  if (!exit_code_ && check_system_call(waitpid(process_id_, &status, WNOHANG), "waitpid") != 0) {
    exit_code_ = get_shell_exit_code(status);
  }
  return exit_code_;
}

}  // namespace treecast
