#pragma once

#include "base/time.h"
#include "runtime/monitor/coverage.h"

namespace treecast {

struct InventorySample {
  FleetInventory fleet;
  std::string started_at;  ///< RFC 3339, UTC.
  TimePoint start_time;
};

/// What a monitor knows at one moment. Transfers are keyed by "KIND/NAME".
class FleetView {
 public:
  /// `inventory` is null if there is none. `errors` says why a source could not be read.
  FleetView(std::vector<TransferHistory> histories, std::shared_ptr<const InventorySample> inventory,
            std::vector<std::string> errors);

  /// Prefers a running transfer, then the latest verdict. Returns "" if there is no transfer.
  std::string select_default_key() const;
  /// Returns null for a transfer that is not in the state directory.
  const TransferHistory* find_history(const std::string& key) const;
  bool has_verdict_after_inventory() const;

  /// Queries the sender of `key`. Throws Error.
  std::string format_overview(const std::string& key) const;
  std::string format_metrics() const;

 private:
  struct Transfer {
    std::string kind;
    std::string name;
    std::optional<TransferHistory> history;
  };

  Transfer& add_transfer(const std::string& kind, const std::string& name);
  /// If the state directory has no delivery to the whole roster, returns the start of the one that members recorded.
  std::optional<std::time_t> find_delivery_time(const Transfer& transfer) const;
  /// Requires an inventory.
  Coverage compute_coverage(const Transfer& transfer) const;

  std::map<std::string, Transfer> transfers_;
  std::shared_ptr<const InventorySample> inventory_;
  std::vector<std::string> errors_;
};

}  // namespace treecast
