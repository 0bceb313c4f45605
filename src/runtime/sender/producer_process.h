#pragma once

#include <sys/types.h>

#include <map>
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
  enum class StopState {
    kPending,        ///< No process has got SIGTERM, so the output is that of an uninterrupted run.
    kFiltersSpared,  ///< Later output comes from filters whose input ends early.
    kTerminated,
  };

  /// Passes `input_offset` as TREECAST_INPUT_OFFSET. Throws UsageError if the program cannot be started.
  ProducerProcess(const std::vector<std::string>& command, uint64_t input_offset, const std::string& base);
  ProducerProcess(const ProducerProcess&) = delete;
  ProducerProcess& operator=(const ProducerProcess&) = delete;
  ~ProducerProcess();

  int get_output_descriptor() const { return output_->get(); }
  /// Returns the exit code, 128 plus the number of the fatal signal, or nullopt while the process runs. Throws Error.
  std::optional<int> poll_exit_code();
  /// Suspends the wrappers of a StopPlan, and sends SIGTERM to its sources. Call it again after kPending, which it
  /// returns only with `waits_for_closed_inputs`.
  StopState terminate_sources(bool waits_for_closed_inputs);
  /// Sends SIGTERM to each suspended wrapper whose filters have exited, and resumes it.
  void poll_wrappers();
  /// Signals every process group of the session.
  void signal_group(int signal_number) const;
  bool is_group_running() const;

 private:
  std::optional<Descriptor> output_;
  pid_t process_id_ = 0;
  std::optional<int> exit_code_;
  bool is_stop_pending_ = false;
  std::set<pid_t> suspended_ids_;
  std::map<pid_t, std::set<pid_t>> wrappers_;  ///< See StopPlan.
};

}  // namespace treecast
