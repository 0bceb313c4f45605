#pragma once

#include "runtime/monitor/history_reader.h"
#include "treecast/inventory.h"

namespace treecast {

/// What one member holds of a dataset or stream.
struct Holding {
  /// kNotSelected lacks the latest version only because that is a canary for other members.
  enum class State : uint8_t { kUpToDate, kNotSelected, kOutdated, kUnreachable };

  State state = State::kUnreachable;
  std::string detail;  ///< The member's current version, its stream's state, or why it is unreachable.
};

/// How much of the fleet is up to date with one dataset or stream.
struct Coverage {
  std::optional<std::string> version;  ///< The dataset's latest version, which may be a canary.
  std::vector<Holding> holdings;       ///< In the order of the inventory's members.

  size_t count_members(Holding::State state) const;
};

/// The latest version is that of the newest run, from any state directory, that some member has published or that
/// `history` shows as delivered before `inventory_time` (RFC 3339, UTC). `history` may be null.
Coverage compute_dataset_coverage(const FleetInventory& inventory, const std::string& inventory_time,
                                  const std::string& name, const TransferHistory* history);

/// Returns the generation of the latest delivery to the whole roster that a member has recorded, unless a retirement
/// has followed it.
std::optional<uint64_t> find_delivery_generation(const FleetInventory& inventory, const std::string& name);

/// A member is up to date while it receives the stream, or once it has all of it, unless it has a gap or lags.
Coverage compute_stream_coverage(const FleetInventory& inventory, const std::string& name);

/// True if the latest run of `history` did not deliver, and most reachable members follow another sender's later run.
bool is_run_superseded(const FleetInventory& inventory, const TransferHistory& history);

}  // namespace treecast
