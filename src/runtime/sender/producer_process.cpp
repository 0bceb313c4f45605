#include "runtime/sender/producer_process.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <set>
#include <thread>

#include "base/process.h"
#include "base/time.h"
#include "runtime/sender/stop_plan.h"
#include "runtime/spawn.h"

namespace treecast {
namespace {

/// For a process whose output is discarded.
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
  flush_monitor_.reset();  // Ends the filters' inputs.
  const auto is_running = [this] { return waitpid(process_id_, nullptr, WNOHANG) == 0; };
  const bool has_exited = exit_code_ || !is_running();
  if (has_exited && !is_stop_pending_ && suspended_ids_.empty()) return;
  signal_group(SIGTERM);
  signal_group(SIGCONT);
  output_.reset();  // Unblocks a write to the full pipe.
  const TimePoint kill_time = TimePoint::clock::now() + kTerminationTimeout;
  while (!has_exited && is_running()) {
    if (TimePoint::clock::now() >= kill_time) signal_group(SIGKILL);
    std::this_thread::sleep_for(5ms);
  }
}

ProducerProcess::StopState ProducerProcess::terminate_sources(bool waits_for_closed_inputs) {
  struct stat output {};
  fstat(output_->get(), &output);
  const std::vector<GroupProcess> processes = list_group_processes(process_id_);
  const StopPlan plan = plan_stop(processes, output.st_ino, waits_for_closed_inputs);
  // A running wrapper may have started processes that the plan lacks, so the next call makes another.
  bool has_suspended = false;
  const auto suspend_process = [&](pid_t process_id) {
    if (plan.spared_ids.contains(process_id) || !suspended_ids_.insert(process_id).second) return;
    if (!resume_guard_) resume_guard_ = std::make_unique<ResumeGuard>(process_id_);
    kill(process_id, SIGSTOP);
    has_suspended = true;
  };
  for (const GroupProcess& process : processes) {
    if (!plan.wrappers.contains(process.process_id)) continue;
    // A shell with job control would take a suspended child for a finished one.
    const std::vector<const GroupProcess*> ancestors = list_ancestors(processes, process);
    for (size_t index = ancestors.size(); index > 0; --index) suspend_process(ancestors[index - 1]->process_id);
    suspend_process(process.process_id);
  }
  is_stop_pending_ = waits_for_closed_inputs && (has_suspended || plan.has_closed_input);
  if (is_stop_pending_) return StopState::kPending;
  pipe_reader_names_ = plan.pipe_reader_names;
  if (plan.spares_filters) flush_monitor_ = std::make_unique<FlushMonitor>(processes, plan);
  wrappers_ = plan.wrappers;
  continuing_shell_ids_ = plan.continuing_shell_ids;
  output_inode_ = output.st_ino;
  if (plan.spared_ids.empty()) {
    signal_group(SIGTERM);  // Also reaches the processes that have started since the listing.
  } else {
    for (const GroupProcess& source : plan.sources) kill(source.process_id, SIGTERM);
  }
  std::erase_if(suspended_ids_, [this](pid_t process_id) {
    if (wrappers_.contains(process_id)) return false;
    kill(process_id, SIGCONT);
    return true;
  });
  return plan.spares_filters ? StopState::kFiltersSpared : StopState::kTerminated;
}

void ProducerProcess::poll_filters(const std::vector<GroupProcess>& processes, TimePoint now) {
  if (flush_monitor_) flush_monitor_->poll(processes, now);
  std::set<pid_t> running_ids;
  for (const GroupProcess& process : processes) running_ids.insert(process.process_id);
  std::vector<pid_t> released_ids;
  for (const GroupProcess& process : processes) {
    const auto wrapper = wrappers_.find(process.process_id);
    const auto is_running = [&](pid_t process_id) { return running_ids.contains(process_id); };
    if (wrapper == wrappers_.end() || std::ranges::any_of(wrapper->second, is_running)) continue;
    if (continuing_shell_ids_.contains(process.process_id)) {
      if (flush_monitor_ && flush_monitor_->is_holding_pipe(process.written_inodes)) continue;
      has_resumed_shell_ |= process.written_inodes.contains(output_inode_);
    }
    released_ids.push_back(process.process_id);
  }
  for (const pid_t wrapper_id : released_ids) kill(wrapper_id, SIGTERM);
  for (const pid_t wrapper_id : released_ids) {
    kill(wrapper_id, SIGCONT);
    wrappers_.erase(wrapper_id);
    suspended_ids_.erase(wrapper_id);
  }
}

void ProducerProcess::signal_group(int signal_number) const {
  std::set<pid_t> group_ids{process_id_};
  for (const GroupProcess& process : list_group_processes(process_id_)) {
    if (process.group_id > 0) group_ids.insert(process.group_id);  // -1 if the process has exited.
  }
  for (const pid_t group_id : group_ids) killpg(group_id, signal_number);
}

bool ProducerProcess::is_group_running() const { return !list_group_processes(process_id_).empty(); }

std::optional<int> ProducerProcess::poll_exit_code() {
  int status = 0;
  if (!exit_code_ && check_system_call(waitpid(process_id_, &status, WNOHANG), "waitpid") != 0) {
    exit_code_ = get_shell_exit_code(status);
  }
  return exit_code_;
}

}  // namespace treecast
