#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "net/descriptor.h"

namespace treecast {

/// A child process whose stdout is a stream's input. It inherits stdin and stderr. It has its own session, so that a
/// signal from the terminal cannot make it exit with 0, which would end the stream.
class ProducerProcess {
 public:
  /// Passes `input_offset` as TREECAST_INPUT_OFFSET. Throws UsageError if the program cannot be started.
  ProducerProcess(const std::vector<std::string>& command, uint64_t input_offset, const std::string& base);
  ProducerProcess(const ProducerProcess&) = delete;
  ProducerProcess& operator=(const ProducerProcess&) = delete;
  ~ProducerProcess();

  int get_output_descriptor() const { return output_->get(); }
  /// Returns the exit code, 128 plus the number of the fatal signal, or nullopt while the process runs. Throws Error.
  std::optional<int> poll_exit_code();
  /// Sends SIGTERM to the process group at the first call. Returns true once a later call, after a timeout, has sent
  /// SIGKILL.
  bool poll_termination(TimePoint now);

 private:
  std::optional<Descriptor> output_;
  pid_t process_id_ = 0;
  std::optional<int> exit_code_;
  std::optional<TimePoint> kill_time_;
  bool is_killed_ = false;
};

}  // namespace treecast
