#include "runtime/sender/process_group.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <string>
#include <utility>

namespace treecast {
namespace {

using std::filesystem::path;

/// The listing ends early if the process exits.
std::vector<path> list_entries(const path& directory) {
  std::vector<path> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
    entries.push_back(entry->path());
  return entries;
}

/// Returns a value of /proc/PID/status, which is empty if the process has exited.
std::string read_status_field(const path& directory, const std::string& name) {
  std::ifstream status(directory / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(name + ":\t")) return line.substr(name.size() + 2);
  }
  return "";
}

/// Returns the inode of the pipe behind a link in /proc/PID/fd, or 0. The link's mode shows the descriptor's access.
ino_t find_pipe_inode(const path& link, mode_t access) {
  struct stat status {};
  if (lstat(link.c_str(), &status) != 0 || (status.st_mode & access) == 0) return 0;
  return stat(link.c_str(), &status) == 0 && S_ISFIFO(status.st_mode) ? status.st_ino : 0;
}

}  // namespace

std::vector<GroupProcess> list_group_processes(pid_t session_id) {
  std::vector<GroupProcess> processes;
  std::multimap<ino_t, pid_t> pipe_writers;
  std::set<ino_t> log_pipes;
  for (const path& directory : list_entries("/proc")) {
    const auto process_id = static_cast<pid_t>(std::strtol(directory.filename().c_str(), nullptr, 10));
    if (process_id <= 0 || getsid(process_id) != session_id) continue;
    const std::string state = read_status_field(directory, "State");
    // The main thread of a live process may be a zombie.
    if (state.empty() || (state.starts_with('Z') && read_status_field(directory, "Threads") == "1")) continue;
    const auto has_sigterm = [&](const std::string& mask_name) {
      return (std::strtoull(read_status_field(directory, mask_name).c_str(), nullptr, 16) >> (SIGTERM - 1) & 1) != 0;
    };
    const auto parent_id = static_cast<pid_t>(std::strtol(read_status_field(directory, "PPid").c_str(), nullptr, 10));
    processes.push_back({.process_id = process_id,
                         .parent_id = parent_id,
                         .group_id = getpgid(process_id),
                         .ignores_sigterm = has_sigterm("SigIgn"),
                         .catches_sigterm = has_sigterm("SigCgt"),
                         .stdout_inode = find_pipe_inode(directory / "fd/1", S_IWUSR)});
    if (processes.back().stdout_inode != 0) log_pipes.insert(find_pipe_inode(directory / "fd/2", S_IWUSR));
    for (const path& link : list_entries(directory / "fd")) {
      if (const ino_t inode = find_pipe_inode(link, S_IWUSR)) pipe_writers.emplace(inode, process_id);
    }
  }
  std::map<pid_t, ino_t> stdin_inodes;
  for (const GroupProcess& process : processes) log_pipes.erase(process.stdout_inode);
  for (GroupProcess& process : processes) {
    const ino_t stdin_inode = find_pipe_inode(path("/proc") / std::to_string(process.process_id) / "fd/0", S_IRUSR);
    const auto [begin, end] = pipe_writers.equal_range(stdin_inode);
    process.is_filter =
        std::any_of(begin, end, [&](const auto& writer) { return writer.second != process.process_id; });
    stdin_inodes[process.process_id] = stdin_inode;
  }
  // Each pass finds one more stage of a logger's pipeline.
  std::set<pid_t> logger_ids;
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (GroupProcess& process : processes) {
      const ino_t stdin_inode = stdin_inodes[process.process_id];
      const auto [begin, end] = pipe_writers.equal_range(stdin_inode);
      const auto is_logger = [&](const auto& writer) { return logger_ids.contains(writer.second); };
      if (!process.is_filter || !(log_pipes.contains(stdin_inode) || std::all_of(begin, end, is_logger))) continue;
      process.is_filter = false;
      process.is_logger = has_changed = true;
      logger_ids.insert(process.process_id);
    }
  }
  for (const GroupProcess& filter : processes) {
    if (!filter.is_filter) continue;
    const auto [begin, end] = pipe_writers.equal_range(stdin_inodes[filter.process_id]);
    for (auto writer = begin; writer != end; ++writer)
      std::ranges::find(processes, writer->second, &GroupProcess::process_id)->feeds_filter = true;
  }
  return processes;
}

}  // namespace treecast
