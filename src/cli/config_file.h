#pragma once

#include <CLI/CLI.hpp>

namespace treecast {

struct SenderOptions;

/// Adds --config to a subcommand. The TOML file supplies the options that the command line does not: first from the
/// subcommand's section, then from the top level. An invalid file makes parsing throw UsageError with the line number.
void add_config_option(CLI::App& command);

/// Reads the --config files of the parsed `command`, which must outlive the result. That function reads them again, and
/// returns the keys whose value for `command` has changed. Both throw UsageError. A pipe is not read again.
std::function<std::vector<std::string>()> watch_config_files(CLI::App& command);

/// Sets the callbacks by which a reload applies the rates in the --config files of the parsed `command`, and names the
/// other settings that have changed.
void watch_sender_config_files(CLI::App& command, SenderOptions& options);

}  // namespace treecast
