#pragma once

#include "runtime/monitor/history_reader.h"
#include "treecast/inventory.h"

namespace treecast {

/// What one member holds of a dataset or stream.
struct Holding {
  enum class State : uint8_t { kUpToDate, kOutdated, kUnreachable };

  State state = State::kUnreachable;
  std::string detail;  ///< The member's current version, its stream's state, or why it is unreachable.
};

/// How much of the fleet is up to date with one dataset or stream.
struct Coverage {
  std::optional<std::string> version;  ///< The dataset version that every member should have.
  std::vector<Holding> holdings;       ///< In the order of the inventory's members.

  size_t count_members(Holding::State state) const;
};

/// Expects the version that was last delivered to the whole roster before `inventory_time` (RFC 3339, UTC), and also
/// accepts that of any later run. Without such a delivery, expects the most common version. `history` may be null.
Coverage compute_dataset_coverage(const FleetInventory& inventory, const std::string& inventory_time,
                                  const std::string& name, const TransferHistory* history);

/// A member is up to date while it receives the stream, or once it has all of it.
Coverage compute_stream_coverage(const FleetInventory& inventory, const std::string& name);

}  // namespace treecast
