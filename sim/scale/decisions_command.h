#pragma once

#include <CLI/App.hpp>

namespace treecast::sim {

/// Adds `decisions`, which times a rollback and a revocation after a push.
void add_decisions_command(CLI::App& application, int& exit_code);

}  // namespace treecast::sim
