#pragma once

#include <CLI/App.hpp>

namespace treecast::sim {

/// Adds the subcommand `run`, which stores its result in `exit_code`.
void add_run_command(CLI::App& application, int& exit_code);

}  // namespace treecast::sim
