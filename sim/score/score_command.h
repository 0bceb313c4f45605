#pragma once

#include <CLI/App.hpp>

namespace treecast::sim {

/// Adds the subcommand `score`, which stores its result in `exit_code`.
void add_score_command(CLI::App& application, int& exit_code);

}  // namespace treecast::sim
