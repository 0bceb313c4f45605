#pragma once

#include <CLI/CLI.hpp>

#include "treecast/sender.h"

namespace treecast {

using SendFunction = std::function<SendReport(Sender& sender)>;

/// Completes `send` or `stream`: adds their common options, and an action that calls `send` with progress, events and
/// signal handling, prints the result and returns the exit code. The result has its values after the parsing.
std::shared_ptr<const SenderOptions> add_send_action(CLI::App& command, SendFunction send, bool has_selectors = false);

}  // namespace treecast
