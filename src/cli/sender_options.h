#pragma once

#include <CLI/CLI.hpp>

#include "treecast/sender.h"
#include "treecast/state_directory.h"

namespace treecast {

/// Adds the options that every command with a roster has. `options` must outlive the parsing.
void add_sender_options(CLI::App& command, SenderOptions& options);
void add_standby_option(CLI::App& command, bool& is_standby);

/// Adds the arguments that select a running send.
void add_send_reference_options(CLI::App& command, SendReference& send);

}  // namespace treecast
