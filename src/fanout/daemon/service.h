#pragma once

#include <filesystem>

#include "fanout/daemon/daemon.h"

namespace treecast {

struct FanoutFiles {
  std::filesystem::path link_config;  ///< Empty for perfect links.
  std::filesystem::path statistics;   ///< Empty for none.
  Duration statistics_interval = 1s;
};

/// Runs a daemon as the whole process until SIGINT or SIGTERM, reloading and writing its files. Call it before any
/// other thread has started. Throws UsageError or Error if the daemon cannot start.
void run_fanout_service(const Roster& roster, const FanoutOptions& options, const FanoutFiles& files);

}  // namespace treecast
