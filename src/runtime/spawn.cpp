#include "runtime/spawn.h"

#include <fmt/format.h>
#include <spawn.h>
#include <unistd.h>

#include <csignal>

#include "base/process.h"
#include "runtime/input_file.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// These address the service's main process only; see sd_notify(3).
bool is_service_manager_variable(std::string_view name) {
  return name == "NOTIFY_SOCKET" || name == "WATCHDOG_USEC" || name == "WATCHDOG_PID";
}

std::vector<std::string> merge_environment(const std::map<std::string, std::string>& variables) {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string name(*entry, std::strcspn(*entry, "="));
    if (!variables.contains(name) && !is_service_manager_variable(name)) entries.emplace_back(*entry);
  }
  for (const auto& [name, value] : variables) entries.push_back(fmt::format("{}={}", name, value));
  return entries;
}

}  // namespace

pid_t spawn_process(std::vector<std::string> command, const std::map<std::string, std::string>& variables,
                    const std::map<int, int>& redirections, bool starts_session) {
  std::vector<std::string> entries = merge_environment(variables);
  const std::vector<char*> environment = build_pointer_array(entries);
  const std::vector<char*> arguments = build_pointer_array(command);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const auto& [target, source] : redirections) posix_spawn_file_actions_adddup2(&actions, source, target);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  sigset_t all_signals;
  sigfillset(&all_signals);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigdefault(&attributes, &all_signals);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setflags(&attributes, static_cast<int16_t>(POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETSIGMASK |
                                                             (starts_session ? POSIX_SPAWN_SETSID : 0)));

  pid_t process_id = 0;
  const int error =
      posix_spawnp(&process_id, arguments[0], &actions, &attributes, arguments.data(), environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw_option_path_error(fmt::format("cannot start {:?}", command[0]), error);
  return process_id;
}

}  // namespace treecast
