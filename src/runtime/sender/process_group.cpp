#include "runtime/sender/process_group.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>

namespace treecast {
namespace {

using std::filesystem::path;

path get_process_directory(pid_t process_id) { return path("/proc") / std::to_string(process_id); }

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

/// Returns an empty path if the process has exited, or this one may not inspect it.
path read_executable_path(const path& directory) {
  std::error_code error;
  return std::filesystem::read_symlink(directory / "exe", error);
}

/// The mode of a link in /proc/PID/fd shows the descriptor's access.
bool has_access(const path& link, mode_t access) {
  struct stat status {};
  return lstat(link.c_str(), &status) == 0 && (status.st_mode & access) != 0;
}

/// Returns the inode of the pipe behind a link in /proc/PID/fd, or 0.
ino_t find_pipe_inode(const path& link, mode_t access) {
  if (!has_access(link, access)) return 0;
  struct stat status {};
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

bool is_shell_executable(const path& executable_path) {
  const std::set<path> shell_names{"sh", "ash", "bash", "busybox", "dash", "ksh", "ksh93", "mksh", "zsh"};
  return shell_names.contains(executable_path.filename());
}

/// A shell moves its stdin to the first free descriptor from 10 on while it runs `command < FILE`.
std::optional<path> find_saved_stdin(const GroupProcess& process) {
  if (!process.is_shell) return std::nullopt;
  const path directory = get_process_directory(process.process_id);
  for (int descriptor = 10; descriptor < 20; ++descriptor) {
    const path link = directory / "fd" / std::to_string(descriptor);
    if (process.read_inodes.contains(find_pipe_inode(link, S_IRUSR)) && !is_named_fifo(link)) return link;
  }
  return std::nullopt;
}

/// Sets input_inode, is_input_closed and has_input_candidate. Other pipes are no input: a program may read its child's
/// output or a notification pipe, and continue after their end.
void find_input(GroupProcess& process, const std::set<ino_t>& session_written_inodes) {
  const path directory = get_process_directory(process.process_id);
  std::string command_line;
  std::getline(std::ifstream(directory / "cmdline"), command_line, '\xff');  // No UTF-8 text has this byte.
  std::set<ino_t> seen_inodes;
  std::map<ino_t, path> input_links;
  for (const path& link : list_entries(directory / "fd")) {
    const ino_t inode = find_pipe_inode(link, S_IRUSR);
    if (!process.read_inodes.contains(inode)) continue;
    process.has_input_candidate |= is_named_fifo(link);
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
  if (const std::optional<path> link = find_saved_stdin(process))
    input_links = {{find_pipe_inode(*link, S_IRUSR), *link}};
  process.has_input_candidate |= !input_links.empty();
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
    processes.push_back({.process_id = process_id,
                         .parent_id = read_parent_id(process_id),
                         .group_id = getpgid(process_id),
                         .name = read_status_field(directory, "Name"),
                         .ignores_sigterm = has_sigterm("SigIgn"),
                         .catches_sigterm = has_sigterm("SigCgt"),
                         .is_shell = is_shell_executable(read_executable_path(directory)),
                         .is_runnable = state.starts_with('R') || state.starts_with('D'),
                         .is_multithreaded = read_status_field(directory, "Threads") != "1",
                         .has_unreadable_descriptors = read_executable_path(directory).empty(),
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

std::vector<const GroupProcess*> list_ancestors(const std::vector<GroupProcess>& processes,
                                                const GroupProcess& process) {
  std::vector<const GroupProcess*> ancestors;
  for (pid_t parent_id = process.parent_id; ancestors.size() < processes.size();) {
    const auto parent = std::ranges::find(processes, parent_id, &GroupProcess::process_id);
    if (parent == processes.end()) break;
    ancestors.push_back(&*parent);
    parent_id = parent->parent_id;
  }
  return ancestors;
}

int open_write_end(const std::vector<GroupProcess>& processes, ino_t inode) {
  for (const GroupProcess& process : processes) {
    if (!process.read_inodes.contains(inode) && !process.written_inodes.contains(inode)) continue;
    for (const path& link : list_entries(get_process_directory(process.process_id) / "fd")) {
      if (find_pipe_inode(link, S_IRUSR | S_IWUSR) != inode) continue;
      const int descriptor = open(link.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC | O_NOCTTY);
      if (descriptor < 0) continue;
      struct stat status {};
      if (fstat(descriptor, &status) == 0 && status.st_ino == inode) return descriptor;
      close(descriptor);  // The process has reused the number.
    }
  }
  return -1;
}

pid_t read_parent_id(pid_t process_id) {
  const std::string value = read_status_field(get_process_directory(process_id), "PPid");
  return static_cast<pid_t>(std::strtol(value.c_str(), nullptr, 10));
}

bool is_waiting_for_input(pid_t process_id) {
  return std::ranges::any_of(list_entries(get_process_directory(process_id) / "task"), [](const path& task) {
    std::string function_name;
    std::ifstream(task / "wchan") >> function_name;
    return std::ranges::any_of(std::array{"pipe_read", "pipe_wait", "poll", "select"},
                               [&](const char* part) { return function_name.find(part) != std::string::npos; });
  });
}

bool has_file_argument_after_input(pid_t process_id) {
  const path directory = get_process_directory(process_id);
  std::ifstream command_line(directory / "cmdline");
  bool is_after_input = false;
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    const path file_path = directory / "cwd" / argument;
    std::error_code error;
    const auto is_writing = [&](const path& link) {
      return has_access(link, S_IWUSR) && std::filesystem::equivalent(link, file_path, error);
    };
    if (argument == "-" || argument == "/dev/stdin" || argument.starts_with("/dev/fd/") ||
        std::filesystem::is_fifo(file_path, error)) {
      is_after_input = true;
    } else if (is_after_input && std::filesystem::is_regular_file(file_path, error) &&
               std::ranges::none_of(list_entries(directory / "fd"), is_writing)) {
      return true;
    }
  }
  return false;
}

}  // namespace treecast
