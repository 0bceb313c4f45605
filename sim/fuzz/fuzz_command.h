#pragma once

#include <CLI/App.hpp>

namespace treecast::sim {

/// Adds the subcommand `fuzz`, which stores its result in `exit_code`.
void add_fuzz_command(CLI::App& application, int& exit_code);

}  // namespace treecast::sim
