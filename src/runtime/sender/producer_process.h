#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "net/descriptor.h"

namespace treecast {

/// A child process whose stdout is a stream's input. It inherits stdin and stderr.
class ProducerProcess {
 public:
  /// Passes `input_offset` as TREECAST_INPUT_OFFSET. Throws UsageError if the program cannot be started.
  ProducerProcess(const std::vector<std::string>& command, uint64_t input_offset, const std::string& base);
  ProducerProcess(const ProducerProcess&) = delete;
  ProducerProcess& operator=(const ProducerProcess&) = delete;
  /// Stops a running process with SIGTERM, and after a timeout with SIGKILL.
  ~ProducerProcess();

  int get_output_descriptor() const { return output_->get(); }
  /// Returns the exit code, 128 plus the number of the fatal signal, or nullopt while the process runs. Throws Error.
  std::optional<int> poll_exit_code();

 private:
  std::optional<Descriptor> output_;
  pid_t process_id_ = 0;
  std::optional<int> exit_code_;
};

}  // namespace treecast
