#pragma once

// Each subcommand has one file, one declaration here and one line in add_commands() of application.cpp.

#include <CLI/CLI.hpp>
#include <functional>

namespace treecast {

constexpr int kExitSuccess = 0;
constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;
constexpr int kExitEjected = 3;

/// Calls application.add_subcommand(), which takes seconds to compile in each source file that uses it.
CLI::App& add_command(CLI::App& application, const std::string& name, const std::string& description);

/// Makes `action` run when `command` is selected, after the command line and --config are applied. It returns the exit
/// code, or throws: UsageError exits with kExitUsage, any other exception with kExitFailure.
void set_command_action(CLI::App& command, std::function<int()> action);

/// Writes `text` to stdout and flushes it. Throws Error.
void print_output(std::string_view text);

/// Writes `message`, escaped, to stderr, and returns `exit_code`.
int print_error(std::string_view message, int exit_code);

// The application adds --config and --log-level to every subcommand.
void add_demo_command(CLI::App& application);
void add_keygen_command(CLI::App& application);
void add_receive_command(CLI::App& application);
void add_send_command(CLI::App& application);
void add_rollback_command(CLI::App& application);
void add_revoke_command(CLI::App& application);
void add_retire_command(CLI::App& application);
void add_stream_command(CLI::App& application);
void add_wait_command(CLI::App& application);
void add_tail_command(CLI::App& application);
void add_status_command(CLI::App& application);
void add_verify_command(CLI::App& application);
void add_inventory_command(CLI::App& application);
void add_doctor_command(CLI::App& application);
void add_fanout_command(CLI::App& application);
void add_monitor_command(CLI::App& application);
void add_cancel_command(CLI::App& application);
void add_eject_command(CLI::App& application);
void add_reload_command(CLI::App& application);
void add_reports_command(CLI::App& application);

}  // namespace treecast
