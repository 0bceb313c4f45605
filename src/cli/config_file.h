#pragma once

#include <CLI/CLI.hpp>

namespace treecast {

/// Adds --config to a subcommand. The TOML file supplies the options that the command line does not: first from the
/// subcommand's section, then from the top level. An invalid file makes parsing throw UsageError with the line number.
void add_config_option(CLI::App& command);

}  // namespace treecast
