#pragma once

#include <CLI/App.hpp>

namespace treecast::sim {

/// Adds `connections`, which measures datagram connections on a list of paths.
void add_connections_command(CLI::App& application);

}  // namespace treecast::sim
