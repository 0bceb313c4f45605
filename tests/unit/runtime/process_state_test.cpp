// The environment and the signal state that the library shares with the application and with hooks.

#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "base/process.h"
#include "runtime/metrics/http_server.h"
#include "runtime/receiver/hook_process.h"

namespace treecast {
namespace {

int run_hook(const std::string& command) {
  int wait_status = 0;
  EXPECT_GT(waitpid(spawn_shell_command(command, {}, STDIN_FILENO), &wait_status, 0), 0);
  return get_shell_exit_code(wait_status);
}

TEST(HookProcess, DoesNotInheritServiceManagerVariables) {
  for (const std::string name : {"NOTIFY_SOCKET", "WATCHDOG_USEC", "WATCHDOG_PID", "INHERITED"}) {
    setenv(name.c_str(), "1", 1);
    EXPECT_EQ(run_hook("test -n \"$" + name + "\""), name == "INHERITED" ? 0 : 1) << name;
    unsetenv(name.c_str());
  }
}

TEST(HookProcess, DoesNotInheritTheSignalMask) {
  std::thread([] {
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    EXPECT_EQ(run_hook("kill -TERM $$"), 128 + SIGTERM);
  }).join();
}

TEST(HttpServer, KeepsTheActionForSigpipe) {
  const auto previous_action = std::signal(SIGPIPE, SIG_DFL);
  const HttpServer server(*Address::parse_ip("127.0.0.1", 0), {});
  EXPECT_EQ(std::signal(SIGPIPE, previous_action), SIG_DFL);
}

}  // namespace
}  // namespace treecast
