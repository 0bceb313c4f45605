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
#include "runtime/sender/process_group.h"
#include "runtime/spawn.h"

namespace treecast {
namespace {

/// For a process whose output is discarded.
constexpr Duration kTerminationTimeout = 5s;

/// Returns the filters' ancestors that are no stage of a pipeline, if one of them has a handler for SIGTERM. It takes
/// all of them, because the kernel sends SIGHUP to a process group with a stopped member when the group's parent exits.
std::set<pid_t> find_wrappers(const std::vector<GroupProcess>& processes) {
  std::set<pid_t> wrapper_ids;
  bool has_handler = false;
  const auto find_parent = [&](const GroupProcess& child) {
    return std::ranges::find(processes, child.parent_id, &GroupProcess::process_id);
  };
  for (const GroupProcess& process : processes) {
    if (!process.is_filter) continue;
    for (auto ancestor = find_parent(process); ancestor != processes.end(); ancestor = find_parent(*ancestor)) {
      if (ancestor->is_filter || ancestor->feeds_filter) continue;
      if (!wrapper_ids.insert(ancestor->process_id).second) break;
      has_handler |= ancestor->catches_sigterm;
    }
  }
  return has_handler ? wrapper_ids : std::set<pid_t>();
}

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
  signal_group(SIGTERM);
  signal_group(SIGCONT);
  output_.reset();  // Unblocks a write to the full pipe.
  const TimePoint kill_time = TimePoint::clock::now() + kTerminationTimeout;
  while (is_running()) {
    if (TimePoint::clock::now() >= kill_time) signal_group(SIGKILL);
    std::this_thread::sleep_for(5ms);
  }
}

bool ProducerProcess::terminate_sources() {
  struct stat output {};
  fstat(output_->get(), &output);
  const std::vector<GroupProcess> processes = list_group_processes(process_id_);
  const auto is_last_filter = [&](const GroupProcess& process) {
    return process.is_filter && process.stdout_inode == output.st_ino;
  };
  const auto is_terminable_filter = [](const GroupProcess& process) {
    return process.is_filter && !process.ignores_sigterm;
  };
  const bool spares_filters =
      std::ranges::any_of(processes, is_last_filter) && std::ranges::any_of(processes, is_terminable_filter);
  if (!spares_filters && std::ranges::none_of(processes, &GroupProcess::is_logger)) {
    signal_group(SIGTERM);
    return false;
  }
  if (spares_filters) wrapper_ids_ = find_wrappers(processes);
  for (const pid_t wrapper_id : wrapper_ids_) kill(wrapper_id, SIGSTOP);
  for (const GroupProcess& process : processes) {
    if (process.is_filter) filter_ids_.insert(process.process_id);
    if (wrapper_ids_.contains(process.process_id)) continue;
    // Without its logger, a process would get SIGPIPE for a message before it has flushed its output.
    if (!process.is_logger && !(spares_filters && process.is_filter)) kill(process.process_id, SIGTERM);
  }
  return spares_filters;
}

void ProducerProcess::poll_wrappers() {
  if (wrapper_ids_.empty()) return;
  const std::vector<GroupProcess> processes = list_group_processes(process_id_);
  const auto is_spared = [this](const GroupProcess& process) { return filter_ids_.contains(process.process_id); };
  if (std::ranges::any_of(processes, is_spared)) return;
  for (const GroupProcess& process : processes) {
    if (!wrapper_ids_.contains(process.process_id)) continue;
    kill(process.process_id, SIGTERM);
    kill(process.process_id, SIGCONT);
  }
  wrapper_ids_.clear();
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
