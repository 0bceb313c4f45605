#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include <fcntl.h>
#include "base/process.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/signal_handler.h"
#include "treecast/data_directory.h"

namespace treecast {
namespace {

struct WaitArguments {
  DatasetQuery query;
  std::optional<StreamQuery> stream;
  bool accepts_any_version = false;
  std::optional<Duration> timeout;
  std::vector<std::string> command;

  StreamQuery& get_stream() { return stream ? *stream : stream.emplace(); }
};

/// The command inherits the hold, which therefore outlasts a killed `wait`.
void share_hold_with_children(const WaitResult& result) {
  constexpr int kMinDescriptor = 100;  // Shell scripts redirect low descriptors by number.
  for (const int descriptor : result.hold_descriptors) {
    if (fcntl(descriptor, F_DUPFD, std::min(kMinDescriptor, getdtablesize() / 2)) < 0)
      throw Error(std::string("duplicate the version's lock: ") + std::strerror(errno));
  }
}

/// Also ends the hold of the processes that the command has left behind.
void release_hold(const WaitResult& result) {
  const struct flock lock { .l_type = F_UNLCK };
  for (const int descriptor : result.hold_descriptors) fcntl(descriptor, F_OFD_SETLK, &lock);
}

/// Runs `command` as a child, so that this process keeps holding the version. Returns its exit code as a shell does.
int run_gated_command(std::vector<std::string> command) {
  const std::vector<char*> arguments = build_pointer_array(command);
  pid_t process_id = 0;
  if (const int error = posix_spawnp(&process_id, arguments[0], nullptr, nullptr, arguments.data(), environ)) {
    throw Error("cannot run " + command.front() + ": " + std::strerror(error));
  }
  const ScopedSignalHandler signal_handler([process_id](int signal_number) { kill(process_id, signal_number); },
                                           {SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2});
  int wait_status = 0;
  if (waitpid(process_id, &wait_status, 0) < 0) throw Error(std::string("waitpid: ") + std::strerror(errno));
  return get_shell_exit_code(wait_status);
}

int run_wait(const WaitArguments& arguments) {
  if (!arguments.query.version && !arguments.query.checksum && !arguments.accepts_any_version) {
    throw UsageError("--version LABEL, --checksum HEX or --any-version is required");
  }
  const WaitResult result = arguments.stream
                                ? wait_for_dataset_and_stream(arguments.query, *arguments.stream, arguments.timeout)
                                : wait_for_dataset(arguments.query, arguments.timeout);
  if (result.outcome != WaitOutcome::kPublished) {
    return print_error(result.message, result.outcome == WaitOutcome::kEjected ? kExitEjected : kExitFailure);
  }
  if (arguments.command.empty()) {
    print_output(result.directory.string() + "\n");
    return kExitSuccess;
  }
  setenv("TREECAST_DATASET", arguments.query.name.c_str(), 1);
  setenv("TREECAST_VERSION", result.version.c_str(), 1);
  setenv("TREECAST_PATH", result.directory.c_str(), 1);
  if (arguments.stream) {
    setenv("TREECAST_STREAM", arguments.stream->name.c_str(), 1);
    setenv("TREECAST_STREAM_OFFSET", std::to_string(result.stream_offset).c_str(), 1);
  }
  share_hold_with_children(result);
  const int exit_code = run_gated_command(arguments.command);
  release_hold(result);
  return exit_code;
}

}  // namespace

void add_wait_command(CLI::App& application) {
  CLI::App& command = add_command(application, "wait", "Wait until this server holds a dataset, and print its path");
  command.footer(
      "Exit codes: 0 complete and verified, 1 timed out or failed, 2 usage error, 3 this receiver was ejected.\n\n"
      "Examples:\n"
      "  treecast wait grch38 --data-dir /data/treecast --version 2027-01-08 --timeout 15m\n"
      "  treecast wait grch38 --data-dir /data/treecast --version 2027-01-08 --stream updates --through latest\n"
      "  treecast wait grch38 --data-dir /data/treecast --any-version -- sh -c 'ls \"$TREECAST_PATH\"'");
  const auto arguments = std::make_shared<WaitArguments>();
  command.add_option("NAME", arguments->query.name, "The dataset")->required()->type_name("");
  command.add_option("COMMAND", arguments->command, "After --: run this, and keep the version until it ends")
      ->take_all()
      ->type_name("");
  add_data_directory_option(command, arguments->query.data_directory)->required();
  CLI::Option* version = add_version_option(command, arguments->query.version, "The version that the job needs");
  const auto assign_checksum = [arguments](const std::string& text) { arguments->query.checksum = text; };
  CLI::Option* checksum =
      add_parsed_option(command, "--checksum", assign_checksum, "The contents that the job needs, as printed by send")
          ->type_name("HEX");
  command.add_flag("--any-version", arguments->accepts_any_version, "Accept the current version, however old")
      ->excludes(version, checksum);
  const auto assign_stream = [arguments](const std::string& text) { arguments->get_stream().name = text; };
  CLI::Option* stream =
      add_parsed_option(command, "--stream", assign_stream, "Also wait for this stream, whose base is the version")
          ->type_name("STREAM");
  const auto assign_offset = [arguments](const std::string& text) {
    if (text != "latest") arguments->get_stream().through_offset = parse_offset(text);
  };
  CLI::Option* through = add_parsed_option(command, "--through", assign_offset,
                                           "Its bytes below this offset, or with latest those that the sender has now")
                             ->type_name("N")
                             ->needs(stream);
  stream->needs(through);
  const auto assign_transfer = [arguments](const std::string& text) { arguments->get_stream().transfer_id = text; };
  add_parsed_option(command, "--transfer", assign_transfer, "The stream's ID, if several have had that base")
      ->type_name("ID")
      ->needs(stream);
  add_duration_option(command, "--timeout", arguments->timeout, "Fail after this time; 0s checks once");
  set_command_action(command, [arguments] { return run_wait(*arguments); });
}

}  // namespace treecast
