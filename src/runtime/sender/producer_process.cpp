#include "runtime/sender/producer_process.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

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
                    {{STDOUT_FILENO, write_end.get()}});
}

ProducerProcess::~ProducerProcess() {
  const auto is_running = [this] { return waitpid(process_id_, nullptr, WNOHANG) == 0; };
  if (exit_code_ || !is_running()) return;
  kill(process_id_, SIGTERM);
  output_.reset();  // Unblocks a write to the full pipe.
  const TimePoint deadline = TimePoint::clock::now() + kTerminationTimeout;
  while (is_running()) {
    if (TimePoint::clock::now() >= deadline) kill(process_id_, SIGKILL);
    std::this_thread::sleep_for(5ms);
  }
}

std::optional<int> ProducerProcess::poll_exit_code() {
  int status = 0;
  if (!exit_code_ && check_system_call(waitpid(process_id_, &status, WNOHANG), "waitpid") != 0) {
    exit_code_ = get_shell_exit_code(status);
  }
  return exit_code_;
}

}  // namespace treecast
