#include "runtime/sender/stop_plan.h"

#include <algorithm>
#include <utility>

namespace treecast {
namespace {

using Processes = std::vector<GroupProcess>;

/// Returns the pipes that `writer` writes, directly or through filters.
std::set<ino_t> find_downstream_pipes(const Processes& processes, const GroupProcess& writer) {
  std::set<ino_t> inodes = writer.written_inodes;
  for (size_t size = 0; std::exchange(size, inodes.size()) != inodes.size();) {
    for (const GroupProcess& process : processes) {
      if (inodes.contains(process.input_inode))
        inodes.insert(process.written_inodes.begin(), process.written_inodes.end());
    }
  }
  return inodes;
}

/// A logger's input has only the stderr of processes whose stdout is another pipe, or the output of loggers.
std::set<pid_t> find_loggers(const Processes& processes) {
  std::set<ino_t> log_inodes;
  for (const GroupProcess& process : processes) {
    if (process.stdout_inode != 0) log_inodes.insert(process.stderr_inode);
  }
  for (const GroupProcess& process : processes) log_inodes.erase(process.stdout_inode);
  std::set<pid_t> logger_ids;
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const GroupProcess& process : processes) {
      std::set<pid_t> writer_ids;
      for (const GroupProcess& writer : processes) {
        if (writer.written_inodes.contains(process.input_inode)) writer_ids.insert(writer.process_id);
      }
      if (!writer_ids.empty() &&
          (log_inodes.contains(process.input_inode) || std::ranges::includes(logger_ids, writer_ids))) {
        has_changed |= logger_ids.insert(process.process_id).second;
      }
    }
  }
  return logger_ids;
}

/// Clears the input of each process whose stdout is a pipe to no filter, as in `x=$(a | b)`. The reader of that pipe
/// is a source, so it would not take the flushed bytes.
void exclude_captured_filters(Processes& processes, ino_t output_inode) {
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (GroupProcess& process : processes) {
      if (process.input_inode == 0 || process.stdout_inode == 0 || process.written_inodes.contains(output_inode) ||
          std::ranges::count(processes, process.stdout_inode, &GroupProcess::input_inode) > 0) {
        continue;
      }
      process.input_inode = 0;
      has_changed = true;
    }
  }
}

/// True if `process` descends from a filter, except from one whose input it produces, as in `filter < <(produce)`.
bool is_run_by_filter(const Processes& processes, const GroupProcess& process) {
  std::set<ino_t> downstream_inodes = find_downstream_pipes(processes, process);
  for (const GroupProcess* ancestor : list_ancestors(processes, process)) {
    if (ancestor->input_inode != 0 && !downstream_inodes.contains(ancestor->input_inode)) return true;
    downstream_inodes.merge(find_downstream_pipes(processes, *ancestor));
  }
  return false;
}

/// True if SIGTERM may discard input that `source` has taken from a pipe, and that would have reached the output. A
/// handler of the signal is trusted to flush unless the process is also given pipes as inputs, as in `sort <(a) <(b)`.
bool may_lose_input(const Processes& processes, const GroupProcess& source, ino_t output_inode) {
  const auto is_read = [&](ino_t inode) {
    return inode == output_inode || std::ranges::any_of(processes, [&](const GroupProcess& reader) {
             return reader.read_inodes.contains(inode);
           });
  };
  if (source.has_unreadable_descriptors && !source.ignores_sigterm) {
    return std::ranges::any_of(processes, [&](const GroupProcess& writer) {
      return writer.stdout_inode != 0 && writer.stdout_inode != writer.stderr_inode && !is_read(writer.stdout_inode);
    });
  }
  if (source.read_inodes.empty() || source.ignores_sigterm || (source.catches_sigterm && !source.has_input_candidate))
    return false;
  return std::ranges::any_of(source.written_inodes, is_read);
}

/// Makes each process that survives SIGTERM a wrapper of the commands that it runs. It is also suspended if it
/// runs none, or it could start one before the signal.
void add_trapping_shells(const Processes& processes, StopPlan& plan) {
  for (const GroupProcess& parent : processes) {
    if (!(parent.catches_sigterm || parent.ignores_sigterm) || plan.spared_ids.contains(parent.process_id)) continue;
    const std::set<ino_t> downstream_inodes = find_downstream_pipes(processes, parent);
    std::set<pid_t> source_ids;
    bool is_command_interrupted = plan.wrappers.contains(parent.process_id);
    for (const GroupProcess& source : plan.sources) {
      if (std::ranges::count(list_ancestors(processes, source), &parent) == 0 ||
          downstream_inodes.contains(source.input_inode)) {
        continue;
      }
      is_command_interrupted |= !source.ignores_sigterm && source.name != "sleep";
      // Another program's helpers and forked workers may wait for it.
      if (parent.is_shell || (source.written_inodes.contains(parent.stdout_inode) && !source.ignores_sigterm &&
                              (!source.catches_sigterm || source.name != parent.name))) {
        source_ids.insert(source.process_id);
      }
    }
    plan.wrappers.try_emplace(parent.process_id);
    if (!is_command_interrupted) continue;
    plan.wrappers[parent.process_id].merge(source_ids);
    plan.continuing_shell_ids.insert(parent.process_id);
  }
  std::erase_if(plan.sources, [&](const GroupProcess& source) { return plan.wrappers.contains(source.process_id); });
}

}  // namespace

StopPlan plan_stop(Processes processes, ino_t output_inode, bool waits_for_closed_inputs) {
  // Without its logger, a process would get SIGPIPE for a message before it has flushed its output.
  StopPlan plan{.spared_ids = find_loggers(processes)};
  for (GroupProcess& process : processes) {
    if (plan.spared_ids.contains(process.process_id) || (process.is_input_closed && !waits_for_closed_inputs))
      process.input_inode = 0;
  }
  exclude_captured_filters(processes, output_inode);
  const auto is_last_filter = [&](const GroupProcess& process) {
    return process.input_inode != 0 && process.written_inodes.contains(output_inode);
  };
  const auto is_terminable_filter = [](const GroupProcess& process) {
    return process.input_inode != 0 && !process.ignores_sigterm;
  };
  plan.spares_filters =
      std::ranges::any_of(processes, is_last_filter) && std::ranges::any_of(processes, is_terminable_filter);
  for (const GroupProcess& process : processes) {
    if (!plan.spares_filters) break;
    const bool is_command = is_run_by_filter(processes, process);
    if (!is_command && process.input_inode == 0) continue;
    plan.spared_ids.insert(process.process_id);
    plan.filter_ids.insert(process.process_id);
    if (is_command) continue;
    plan.has_closed_input |= process.is_input_closed;
    for (const GroupProcess* ancestor : list_ancestors(processes, process)) {
      if (!find_downstream_pipes(processes, *ancestor).contains(process.input_inode))
        plan.wrappers[ancestor->process_id].insert(process.process_id);
    }
  }
  for (const GroupProcess& process : processes) {
    if (plan.spared_ids.contains(process.process_id)) {
      plan.wrappers.erase(process.process_id);
    } else if (!plan.wrappers.contains(process.process_id)) {
      plan.sources.push_back(process);
      if (may_lose_input(processes, process, output_inode)) plan.pipe_reader_names.insert(process.name);
    }
  }
  add_trapping_shells(processes, plan);
  // A shell whose child died first would start its next command.
  std::ranges::stable_sort(plan.sources, {},
                           [&](const GroupProcess& source) { return list_ancestors(processes, source).size(); });
  return plan;
}

}  // namespace treecast
