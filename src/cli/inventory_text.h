#pragma once

#include "treecast/inventory.h"

namespace treecast {

/// Counts the members by version and site, and then lists those that differ from the expected state: an open gate for
/// `expected_label` of the dataset `name`, or else the most frequent state. Both strings may be empty.
std::string format_inventory_text(const FleetInventory& inventory, const std::string& name,
                                  const std::string& expected_label);

/// True if the open gates of `label` have more than one checksum.
bool has_checksum_conflict(const FleetInventory& inventory, const std::string& name, const std::string& label);

}  // namespace treecast
