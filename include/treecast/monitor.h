#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <string>

#include "treecast/error.h"
#include "treecast/inventory.h"

namespace treecast {

struct MonitorOptions {
  std::filesystem::path roster_file;      ///< Read again for each inventory, as is the key.
  std::filesystem::path key_file;         ///< sender.key or receiver.key.
  std::filesystem::path state_directory;  ///< The senders'. Default: get_default_state_directory().
  std::string metrics_address;            ///< "host:port" or "[v6]:port".
  std::chrono::nanoseconds inventory_interval = std::chrono::seconds(30);
  std::chrono::nanoseconds max_lag = kDefaultMaxLag;  ///< See StreamInventory::lagging.
  std::filesystem::path sites_file;                   ///< See InventoryOptions.
  std::string site;
};

/// Serves the live page and the metrics of every transfer in a state directory, and of the fleet's inventory.
class Monitor {
 public:
  /// Checks the roster and the key, and starts to serve. Throws UsageError or Error.
  explicit Monitor(MonitorOptions options);
  ~Monitor();

  /// Refreshes the inventory, and blocks until stop() is called.
  void run();
  /// Thread-safe and async-signal-safe.
  void stop();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace treecast
