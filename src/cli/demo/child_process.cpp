#include "cli/demo/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/process.h"
#include "base/time.h"
#include "cli/demo/interruption.h"
#include "net/descriptor.h"

namespace treecast {
namespace {

constexpr int kExecFailureCode = 127;

Descriptor open_file(const std::filesystem::path& path, int flags) {
  const std::string operation = "open " + path.string();
  return {open(path.c_str(), flags | O_CLOEXEC, 0600), operation};
}

/// The tarball's launcher may run this program through a dynamic loader, which /proc/self/exe then names.
/// It passes its own path as the program's name.
std::string get_executable_path() {
  if (getauxval(AT_BASE) == 0) return program_invocation_name;
  return std::filesystem::read_symlink("/proc/self/exe");
}

void wait_until(const std::function<bool()>& condition) {
  while (!condition()) {
    check_interruption();
    std::this_thread::sleep_for(10ms);
  }
}

}  // namespace

ChildProcess::ChildProcess(std::vector<std::string> arguments, const Redirections& redirections)
    : subcommand_(arguments.front()), log_path_(redirections.log) {
  const std::string executable = get_executable_path();
  arguments.insert(arguments.begin(), executable);
  const std::vector<char*> argument_pointers = build_pointer_array(arguments);

  const Descriptor input = open_file(redirections.input, O_RDONLY);
  const Descriptor output = open_file(redirections.output, O_WRONLY | O_CREAT);
  const Descriptor log = open_file(log_path_.value_or("/dev/null"), O_WRONLY | O_CREAT);
  process_id_ = check_system_call(fork(), "fork");
  if (process_id_ != 0) return;

  setsid();  // Ctrl-C reaches only the parent, which then stops its children.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(input.get(), STDIN_FILENO);
  dup2(output.get(), STDOUT_FILENO);
  if (log_path_) dup2(log.get(), STDERR_FILENO);
  execv(executable.c_str(), argument_pointers.data());
  _exit(kExecFailureCode);
}

ChildProcess::~ChildProcess() {
  if (exit_code_) return;
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

int ChildProcess::wait_for_exit() {
  wait_until([this] { return has_exited(); });
  return *exit_code_;
}

void ChildProcess::wait_until_ready(const std::function<bool()>& is_ready) {
  wait_until([&] { return has_exited() || is_ready(); });
  if (exit_code_) throw Error(describe_exit());
}

std::string ChildProcess::describe_exit() const {
  std::string detail;
  std::ifstream log(log_path_.value_or("/dev/null"));
  for (std::string line; std::getline(log, line);) detail = ": " + line;
  return fmt::format("'treecast {}' exited with code {}{}", subcommand_, *exit_code_, detail);
}

bool ChildProcess::has_exited() {
  int status = 0;
  if (!exit_code_ && check_system_call(waitpid(process_id_, &status, WNOHANG), "waitpid") != 0) {
    exit_code_ = get_shell_exit_code(status);
  }
  return exit_code_.has_value();
}

}  // namespace treecast
