#include "cli/application.h"

#include <cstring>
#include <iostream>
#include <span>

#include <csignal>
#include "cli/commands.h"
#include "cli/config_file.h"
#include "treecast/error.h"
#include "treecast/logging.h"
#include "treecast/version.h"

namespace treecast {
namespace {

void add_commands(CLI::App& application) {
  // The order of --help.
  add_demo_command(application);
  add_keygen_command(application);
  add_receive_command(application);
  add_send_command(application);
  add_rollback_command(application);
  add_revoke_command(application);
  add_retire_command(application);
  add_stream_command(application);
  add_wait_command(application);
  add_tail_command(application);
  add_status_command(application);
  add_verify_command(application);
  add_inventory_command(application);
  add_doctor_command(application);
  add_monitor_command(application);
  add_cancel_command(application);
  add_eject_command(application);
  add_reload_command(application);
  add_reports_command(application);
  add_fanout_command(application);
}

void add_log_level_option(CLI::App& command) {
  static const std::map<std::string, LogSeverity> kThresholds{{"debug", LogSeverity::kDebug},
                                                              {"info", LogSeverity::kInfo},
                                                              {"warning", LogSeverity::kWarning},
                                                              {"error", LogSeverity::kError},
                                                              {"off", LogSeverity::kOff}};
  command
      .add_option_function<std::string>(
          "--log-level", [](const std::string& level) { set_log_threshold(kThresholds.at(level)); },
          "debug, info (the default), warning, error or off")
      ->check(CLI::IsMember(kThresholds).description(""))
      ->type_name("LEVEL");
}

/// If the subcommand has the positional COMMAND, gives it the arguments after "--" verbatim: CLI11 would split an
/// argument such as "[a,b]". Returns the number of arguments that remain to be parsed.
int assign_command_arguments(CLI::App& application, std::span<const char* const> arguments) {
  const auto separator = std::find(arguments.begin(), arguments.end(), std::string_view("--"));
  for (CLI::App* command : application.get_subcommands({})) {
    CLI::Option* option = command->get_option_no_throw("COMMAND");
    if (option == nullptr || separator == arguments.end() || command->get_name() != arguments[1]) continue;
    option->allow_extra_args(false)->add_result(std::vector<std::string>(separator + 1, arguments.end()));
    return static_cast<int>(separator - arguments.begin());
  }
  return static_cast<int>(arguments.size());
}

/// Splits each "--name=" before "--" into the option and an empty value: CLI11 would take the next argument instead.
/// Returns the arguments without the program name and in reverse order, as CLI::App::parse() expects.
std::vector<std::string> split_empty_values(std::span<const char* const> arguments) {
  std::vector<std::string> result;
  bool is_after_separator = false;
  for (size_t index = 1; index < arguments.size(); ++index) {
    const std::string_view argument = arguments[index];
    is_after_separator = is_after_separator || argument == "--";
    const bool has_empty_value =
        !is_after_separator && argument.starts_with("--") && argument.find('=') == argument.size() - 1;
    result.emplace_back(argument.substr(0, argument.size() - (has_empty_value ? 1 : 0)));
    if (has_empty_value) result.emplace_back();
  }
  std::ranges::reverse(result);
  return result;
}

}  // namespace

void print_output(std::string_view text) {
  if (!(std::cout << text << std::flush)) throw Error(std::string("cannot write to stdout: ") + std::strerror(errno));
}

int print_error(std::string_view message, int exit_code) {
  std::cerr << "treecast: " + escape_text(message) + "\n";
  return exit_code;
}

CLI::App& add_command(CLI::App& application, const std::string& name, const std::string& description) {
  return *application.add_subcommand(name, description);
}

void set_command_action(CLI::App& command, std::function<int()> action) {
  command.callback([run_action = std::move(action)] { throw CLI::RuntimeError(run_action()); });
}

int run_application(int argument_count, const char* const* arguments) {
  // If the parent process ignores SIGCHLD, the kernel would discard the exit codes of commands and hooks.
  std::signal(SIGCHLD, SIG_DFL);
  CLI::App application("Pushes datasets and streams to thousands of servers, and proves that each holds every byte.",
                       "treecast");
  application.set_version_flag("--version", std::string("treecast ") + get_software_version());
  application.require_subcommand(0, 1);
  application.get_formatter()->column_width(36);
  application.option_defaults()->take_last();
  add_commands(application);
  application.footer("Run 'treecast SUBCOMMAND --help' for options and examples.");
  for (CLI::App* command : application.get_subcommands({})) {
    add_config_option(*command);
    add_log_level_option(*command);
  }

  try {
    const int parsed_count = assign_command_arguments(application, {arguments, arguments + argument_count});
    application.parse(split_empty_values({arguments, arguments + parsed_count}));
    std::cerr << application.help();
    return kExitUsage;
  } catch (const CLI::RuntimeError& result) {
    return result.get_exit_code();
  } catch (const CLI::Success& request) {
    return application.exit(request);
  } catch (const CLI::ParseError& error) {
    return print_error(std::string(error.what()) + " (see --help)", kExitUsage);
  } catch (const UsageError& error) {
    return print_error(error.what(), kExitUsage);
  } catch (const std::exception& error) {
    return print_error(error.what(), kExitFailure);
  }
}

}  // namespace treecast
