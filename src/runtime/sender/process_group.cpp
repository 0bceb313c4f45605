#include "runtime/sender/process_group.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>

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

std::set<ino_t> list_pipe_inodes(const path& directory, mode_t access) {
  std::set<ino_t> inodes;
  for (const path& link : list_entries(directory / "fd")) inodes.insert(find_pipe_inode(link, access));
  inodes.erase(0);
  return inodes;
}

bool is_named_fifo(const path& link) {
  std::error_code error;
  return std::filesystem::read_symlink(link, error).is_absolute();
}

/// Asks the kernel, because the writer's descriptors may be unreadable. Does not work for a named FIFO.
bool is_pipe_closed(const path& link) {
  pollfd request{.fd = open(link.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  if (request.fd < 0) return false;
  poll(&request, 1, 0);
  close(request.fd);
  return (request.revents & POLLHUP) != 0;
}

/// Sets input_inode and is_input_closed. Other pipes are no input: a program may read its child's output or a
/// notification pipe, and continue after their end.
void find_input(GroupProcess& process, const std::set<ino_t>& session_written_inodes) {
  const path directory = path("/proc") / std::to_string(process.process_id);
  std::string command_line;
  std::getline(std::ifstream(directory / "cmdline"), command_line, '\xff');  // No UTF-8 text has this byte.
  std::set<ino_t> seen_inodes;
  std::map<ino_t, path> input_links;
  for (const path& link : list_entries(directory / "fd")) {
    const ino_t inode = find_pipe_inode(link, S_IRUSR);
    if (!process.read_inodes.contains(inode)) continue;
    if (is_named_fifo(link) && !session_written_inodes.contains(inode)) continue;
    if (link.filename() == "0") {
      input_links = {{inode, link}};
      break;
    }
    // Opening /dev/fd/N creates a second descriptor of the pipe.
    if (!seen_inodes.insert(inode).second || is_named_fifo(link) ||
        command_line.find("/fd/" + link.filename().string() + '\0') != std::string::npos) {
      input_links.emplace(inode, link);
    }
  }
  // With several inputs, as in `cat <(a) <(b)`, their early ends could omit bytes in the middle of the output.
  if (input_links.size() != 1) return;
  process.input_inode = input_links.begin()->first;
  process.is_input_closed = is_pipe_closed(input_links.begin()->second);
}

}  // namespace

std::vector<GroupProcess> list_group_processes(pid_t session_id) {
  std::vector<GroupProcess> processes;
  const std::set<ino_t> inherited_inodes = list_pipe_inodes("/proc/self", S_IRUSR);
  std::set<ino_t> session_written_inodes;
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
                         .name = read_status_field(directory, "Name"),
                         .ignores_sigterm = has_sigterm("SigIgn"),
                         .catches_sigterm = has_sigterm("SigCgt"),
                         .stdout_inode = find_pipe_inode(directory / "fd/1", S_IWUSR),
                         .stderr_inode = find_pipe_inode(directory / "fd/2", S_IWUSR),
                         .written_inodes = list_pipe_inodes(directory, S_IWUSR),
                         .read_inodes = list_pipe_inodes(directory, S_IRUSR)});
    GroupProcess& process = processes.back();
    std::erase_if(process.read_inodes, [&](ino_t inode) {
      return inherited_inodes.contains(inode) || process.written_inodes.contains(inode);
    });
    session_written_inodes.insert(process.written_inodes.begin(), process.written_inodes.end());
  }
  for (GroupProcess& process : processes) {
    if (!process.read_inodes.empty()) find_input(process, session_written_inodes);
  }
  return processes;
}

}  // namespace treecast
