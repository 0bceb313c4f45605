#pragma once

#include <functional>
#include <list>

#include "wire/inventory.h"

namespace treecast {

/// The receiver's side of the inventory exchange. It collects one snapshot for each query, and keeps the latest few.
class InventoryResponder {
 public:
  using Callback = std::function<void(const Inventory&)>;

  struct Inputs {
    std::string software_version;
    std::function<uint64_t()> generate_random;
    /// Starts collecting. The callback runs later, and not after the responder's destruction.
    std::function<void(const std::string& name, Callback)> collect_inventory;
  };

  explicit InventoryResponder(Inputs inputs) : inputs_(std::move(inputs)) {}

  /// Returns the reply, or nullopt unless `message` is a request.
  std::optional<InventoryMessage> handle_message(const InventoryMessage& message);

 private:
  struct Snapshot {
    uint64_t query_id = 0;
    uint64_t id = 0;  ///< 0 until it is collected.
    Bytes bytes;
  };

  /// Returns nullptr while too many others are being collected.
  const Snapshot* find_or_start_snapshot(uint64_t query_id, const std::string& name);

  Inputs inputs_;
  std::list<Snapshot> snapshots_;  ///< Oldest first.
};

}  // namespace treecast
