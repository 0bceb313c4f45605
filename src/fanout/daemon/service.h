#pragma once

#include <filesystem>

#include "fanout/daemon/daemon.h"
#include "treecast/logging.h"

namespace treecast {

struct FanoutServiceOptions {
  std::filesystem::path link_config_file;  ///< Empty for perfect links.
  std::filesystem::path statistics_file;   ///< Empty for none.
  Duration statistics_interval = 1s;
  std::function<std::string(const std::filesystem::path&)> read_file;  ///< Throws UsageError.
  std::function<void(LogSeverity, std::string_view)> write_log;
};

/// Runs a daemon as the whole process until SIGINT or SIGTERM, reloading and writing its files. Call it before any
/// other thread has started. Throws UsageError or Error if the daemon cannot start.
void run_fanout_service(const Roster& roster, const FanoutOptions& daemon_options, const FanoutServiceOptions& options);

}  // namespace treecast
