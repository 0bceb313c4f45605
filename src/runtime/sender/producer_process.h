#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "net/descriptor.h"
#include "runtime/sender/flush_monitor.h"
#include "runtime/sender/resume_guard.h"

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
  /// Polls the FlushMonitor. Sends SIGTERM to each suspended wrapper whose filters and sources have exited, and resumes
  /// it.
  void poll_filters(const std::vector<GroupProcess>& processes, TimePoint now);
  std::vector<GroupProcess> list_processes() const { return list_group_processes(process_id_); }
  /// See FlushMonitor.
  bool has_closed_filter_input() const { return flush_monitor_ && flush_monitor_->has_closed_input(); }
  bool verify_flush() { return !has_closed_filter_input() || flush_monitor_->verify_flush(); }
  bool may_have_completed_record() const { return flush_monitor_ && flush_monitor_->may_have_completed_record(); }
  /// True once it has resumed one of StopPlan::continuing_shell_ids that writes the output directly.
  bool has_resumed_shell() const { return has_resumed_shell_; }
  /// See StopPlan.
  const std::set<std::string>& get_pipe_reader_names() const { return pipe_reader_names_; }
  /// Signals every process group of the session.
  void signal_group(int signal_number) const;
  bool is_group_running() const;

 private:
  std::optional<Descriptor> output_;
  pid_t process_id_ = 0;
  std::optional<int> exit_code_;
  bool is_stop_pending_ = false;
  std::set<pid_t> suspended_ids_;
  std::unique_ptr<ResumeGuard> resume_guard_;  ///< Null until a wrapper is suspended.
  std::map<pid_t, std::set<pid_t>> wrappers_;  ///< See StopPlan.
  std::set<pid_t> continuing_shell_ids_;       ///< See StopPlan.
  bool has_resumed_shell_ = false;
  ino_t output_inode_ = 0;
  std::set<std::string> pipe_reader_names_;
  std::unique_ptr<FlushMonitor> flush_monitor_;  ///< Null unless the stop has spared filters.
};

}  // namespace treecast
