#pragma once

namespace treecast {

/// Parses the command line, runs the selected subcommand and returns the process's exit code.
int run_application(int argument_count, const char* const* arguments);

}  // namespace treecast
