#pragma once

// Compares a run's roster with those in the sender's state.

#include "protocol/state/sender_record.h"
#include "runtime/sender/send_configuration.h"

namespace treecast {

/// Gives the members whose names did not resolve their addresses in `stored`, and returns the whole topology.
/// Throws UsageError if `stored` is a dataset's record from another fleet, whose decisions this one must not get.
std::shared_ptr<const Topology> apply_stored_rosters(const StoredSenderRecord& stored, const SenderOptions& options,
                                                     SendConfiguration& configuration);

}  // namespace treecast
