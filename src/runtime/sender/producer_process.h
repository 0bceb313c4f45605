#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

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
  /// Sends SIGTERM to the session, except to loggers and a pipeline's filters, which would lose their buffers. They
  /// exit at the end of their input. Returns true if it has spared a filter that does not ignore the signal.
  /// A wrapper such as `timeout` could pass the signal on to them, so it is suspended instead.
  bool terminate_sources();
  /// Sends SIGTERM to the suspended wrappers, and resumes them, if the spared filters have exited.
  void poll_wrappers();
  /// Signals every process group of the session.
  void signal_group(int signal_number) const;
  bool is_group_running() const;

 private:
  std::optional<Descriptor> output_;
  pid_t process_id_ = 0;
  std::optional<int> exit_code_;
  std::set<pid_t> filter_ids_;
  std::set<pid_t> wrapper_ids_;
};

}  // namespace treecast
