#pragma once

#include <atomic>
#include <ctime>
#include <filesystem>

#include "net/worker_thread.h"
#include "protocol/inventory/inventory_responder.h"
#include "treecast/status.h"

namespace treecast {

/// Runs collect_local_inventory() on a thread of its own, so that no blocked write delays it.
class InventoryCollector {
 public:
  InventoryCollector(EventLoop& loop, std::filesystem::path data_directory, bool is_host_name)
      : data_directory_(std::move(data_directory)), is_host_name_(is_host_name), worker_(loop, "inventory") {}

  /// See InventoryResponder::Inputs::collect_inventory.
  void collect_inventory(const ReceiverStatus& status, const std::string& name, InventoryResponder::Callback callback);
  /// Ends the pending collections with an error if the thread has been blocked for a few seconds.
  void fail_blocked_collections(TimePoint now);

 private:
  struct Collection {
    ReceiverStatus status;
    std::string name;
    InventoryResponder::Callback callback;  ///< Empty once it has been called.
  };

  void start_collection();

  const std::filesystem::path data_directory_;
  const bool is_host_name_;
  std::deque<Collection> collections_;                  ///< The first is running.
  std::atomic<clockid_t> cpu_clock_ = CLOCK_MONOTONIC;  ///< Of the thread, once that has started.
  Duration cpu_time_{};
  TimePoint progress_time_;  ///< When cpu_time_ last changed, or a collection began.
  WorkerThread worker_;
};

}  // namespace treecast
