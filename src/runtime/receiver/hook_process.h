#pragma once

#include <sys/types.h>

#include <map>
#include <string>

namespace treecast {

/// Starts `/bin/sh -c command` with `variables` added to the environment, default signal handling, `input_descriptor`
/// as stdin, and stdout joined to stderr. Blocks until the shell has started. Throws Error.
pid_t spawn_shell_command(const std::string& command, const std::map<std::string, std::string>& variables,
                          int input_descriptor);

}  // namespace treecast
