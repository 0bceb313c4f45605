#include "runtime/sender/flush_monitor.h"

#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <utility>

namespace treecast {
namespace {

/// An empty pipe is closed after this time even if no filter is seen to wait for it.
constexpr Duration kEmptyPipeTimeout = 10s;

/// Returns a value of /proc/PID/io, which includes the process's reaped children, or nullopt if it has been reaped.
std::optional<uint64_t> read_counter(std::ifstream& file, std::string_view counter_name = "rchar:") {
  file.clear();
  file.seekg(0);
  std::string name;
  for (uint64_t size = 0; file >> name >> size;) {
    if (name == counter_name) return size;
  }
  return std::nullopt;
}

/// True for the programs that are known to encode or copy a truncated input without completing its last record.
bool is_byte_filter(const GroupProcess& process) {
  const std::set<std::string> names{"base64", "bgzip", "brotli", "bzip2", "cat", "dd",      "gzip", "head",
                                    "lz4",    "pigz",  "pv",     "tail",  "tee", "timeout", "xz",   "zstd"};
  return names.contains(process.name);
}

}  // namespace

FlushMonitor::FlushMonitor(const std::vector<GroupProcess>& processes, const StopPlan& plan)
    : continuing_shell_ids_(plan.continuing_shell_ids) {
  prctl(PR_GET_CHILD_SUBREAPER, &was_subreaper_);
  prctl(PR_SET_CHILD_SUBREAPER, 1UL);
  for (const GroupProcess& source : plan.sources) source_ids_.insert(source.process_id);
  std::map<ino_t, bool> has_only_filter_writers;
  for (const GroupProcess& process : processes) {
    const bool is_filter = plan.filter_ids.contains(process.process_id);
    is_filter_by_id_[process.process_id] = is_filter;
    if (process.group_id > 0) group_ids_.insert(process.group_id);
    for (const ino_t inode : process.written_inodes)
      has_only_filter_writers.try_emplace(inode, true).first->second &= is_filter;
  }
  for (const GroupProcess& process : processes) {
    if (!plan.filter_ids.contains(process.process_id)) continue;
    for (const ino_t inode : process.read_inodes) {
      // The descriptors of an open input's writer may be unreadable.
      const auto writers = has_only_filter_writers.find(inode);
      const bool is_open_input = inode == process.input_inode && !process.is_input_closed;
      if (writers == has_only_filter_writers.end() ? is_open_input : !writers->second) hold_pipe(processes, inode);
    }
  }
  has_closed_input_ = is_unverifiable_;
  // A handler proves no complete record: the runtimes of Go and Node.js always install one.
  is_input_truncated_ = std::ranges::any_of(processes, [&](const GroupProcess& source) {
    // A wrapper may write too. A shell buffers nothing, but may have begun a record before an interrupted command.
    const bool is_terminated = source_ids_.contains(source.process_id) ||
                               continuing_shell_ids_.contains(source.process_id) ||
                               (plan.wrappers.contains(source.process_id) && !source.is_shell);
    return is_terminated && !source.ignores_sigterm && source.name != "sleep" && source.name != "timeout" &&
           (source.has_unreadable_descriptors || is_holding_pipe(source.written_inodes));
  });
}

FlushMonitor::~FlushMonitor() {
  prctl(PR_SET_CHILD_SUBREAPER, static_cast<uint64_t>(was_subreaper_));
  for (const pid_t group_id : group_ids_) {
    while (waitpid(-group_id, nullptr, WNOHANG) > 0) continue;
  }
}

void FlushMonitor::poll(const std::vector<GroupProcess>& processes, TimePoint now) {
  const Filters filters = list_filters(processes);
  if (has_closed_input_) open_counters(filters);
  for (auto& [process_id, counter] : counters_) {
    if (std::ranges::count(processes, process_id, &GroupProcess::process_id) == 0)
      record_final_size(process_id, counter);
  }
  for (const auto& [inode, pipe] : pipes_) {
    if (pipe.write_end && poll_pipe(processes, filters, inode, now)) return close_pipe(processes, inode);
  }
}

bool FlushMonitor::verify_flush() {
  uint64_t read_size = 0;
  for (auto& [process_id, counter] : counters_) {
    record_final_size(process_id, counter);
    if (counter.is_root && !counter.final_size) return false;
    read_size += counter.final_size.value_or(0);
  }
  uint64_t expected_size = 0;
  for (const auto& [inode, size] : expected_sizes_) expected_size += size;
  return !is_unverifiable_ && read_size >= expected_size && read_size <= expected_size + tolerated_size_;
}

bool FlushMonitor::is_holding_pipe(const std::set<ino_t>& inodes) const {
  return std::ranges::any_of(inodes,
                             [this](ino_t inode) { return pipes_.contains(inode) && pipes_.at(inode).write_end; });
}

FlushMonitor::Filters FlushMonitor::list_filters(const std::vector<GroupProcess>& processes) {
  Filters filters;
  for (const GroupProcess& process : processes) {
    std::vector<const GroupProcess*> lineage = list_ancestors(processes, process);
    lineage.insert(lineage.begin(), &process);
    const auto known = std::ranges::find_if(
        lineage, [this](const GroupProcess* entry) { return is_filter_by_id_.contains(entry->process_id); });
    if (known == lineage.end() || !is_filter_by_id_.at((*known)->process_id)) continue;
    is_filter_by_id_[process.process_id] = true;
    ino_t& input_inode = filters[&process];
    for (const GroupProcess* entry : lineage) {
      if (pipes_.contains(entry->input_inode) && input_inode == 0) input_inode = entry->input_inode;
      for (const ino_t inode : entry->read_inodes) {
        if (pipes_.contains(inode) && input_inode == 0) input_inode = inode;
      }
    }
  }
  return filters;
}

void FlushMonitor::hold_pipe(const std::vector<GroupProcess>& processes, ino_t inode) {
  if (pipes_.contains(inode)) return;
  const int descriptor = open_write_end(processes, inode);
  if (descriptor >= 0) pipes_[inode].write_end.emplace(descriptor, "open");
  is_unverifiable_ |= descriptor < 0;
}

/// Returns true once the pipe has no other writer, and its filters have processed its content.
bool FlushMonitor::poll_pipe(const std::vector<GroupProcess>& processes, const Filters& filters, ino_t inode,
                             TimePoint now) {
  InputPipe& pipe = pipes_.at(inode);
  const bool has_writer = std::ranges::any_of(processes, [&](const GroupProcess& process) {
    return (process.written_inodes.contains(inode) && !continuing_shell_ids_.contains(process.process_id)) ||
           (process.has_unreadable_descriptors && source_ids_.contains(process.process_id));
  });
  int unread_size = 0;
  ioctl(pipe.write_end->get(), FIONREAD, &unread_size);
  pipe.empty_since = has_writer || unread_size > 0 ? kInfiniteFuture : std::min(pipe.empty_since, now);
  if (pipe.empty_since >= now) return false;  // `processes` must have been listed since the pipe became empty.
  bool is_awaited = false;
  bool is_busy = false;
  for (const auto& [process, input_inode] : filters) {
    is_busy |= input_inode == inode && process->is_runnable;
    is_awaited |= process->read_inodes == std::set{inode} && is_waiting_for_input(process->process_id);
  }
  return (is_awaited && !is_busy) || now >= pipe.empty_since + kEmptyPipeTimeout;
}

void FlushMonitor::close_pipe(const std::vector<GroupProcess>& processes, ino_t inode) {
  if (!std::exchange(has_closed_input_, true)) {
    // The later stages read this filter's flush, so each one's input ends in its turn.
    for (const auto& [process, input_inode] : list_filters(processes)) {
      if (process->input_inode != 0 && !process->is_input_closed) hold_pipe(processes, process->input_inode);
    }
  }
  const Filters filters = list_filters(processes);
  open_counters(filters);
  record_expected_size(filters, 0);
  for (const auto& [process, input_inode] : filters) {
    if (process->read_inodes.contains(inode)) record_expected_size(filters, input_inode);
  }
  pipes_.at(inode).write_end.reset();
}

void FlushMonitor::open_counters(const Filters& filters) {
  for (const auto& [process, input_inode] : filters) {
    if (counters_.contains(process->process_id)) continue;
    const auto parent = is_filter_by_id_.find(process->parent_id);
    counters_[process->process_id] = {.file = std::ifstream("/proc/" + std::to_string(process->process_id) + "/io"),
                                      .is_root = parent == is_filter_by_id_.end() || !parent->second};
  }
}

void FlushMonitor::record_expected_size(const Filters& filters, ino_t inode) {
  if (!expected_sizes_.emplace(inode, 0).second) return;
  for (const auto& [process, input_inode] : filters) {
    if (input_inode != inode) continue;
    ReadCounter& counter = counters_.at(process->process_id);
    const std::optional<uint64_t> size = read_counter(counter.file);
    if (!is_byte_filter(*process)) counter.written_size = read_counter(counter.file, "wchar:");
    expected_sizes_[inode] += size.value_or(0);
    // The counter omits what splice() and mmap() read.
    is_unverifiable_ |= !size || has_file_argument_after_input(process->process_id);
    // When glibc first shrinks a thread's heap, it reads one byte of /proc/sys/vm/overcommit_memory.
    if (process->is_multithreaded) ++tolerated_size_;
  }
}

/// Does nothing while a filter may still reap the process, and thereby add this counter to its own.
void FlushMonitor::record_final_size(pid_t process_id, ReadCounter& counter) {
  if (const std::optional<uint64_t> written_size = std::exchange(counter.written_size, std::nullopt))
    has_line_filter_flushed_ |= read_counter(counter.file, "wchar:") != written_size;
  if (!counter.final_size && !counters_.contains(read_parent_id(process_id)))
    counter.final_size = read_counter(counter.file);
}

}  // namespace treecast
