#pragma once

// Compares a run's roster with those that the sender's state and the members have stored.

#include "runtime/sender/quorum_runner.h"

namespace treecast {

/// Gives the members whose names did not resolve their addresses in `stored` or in the members' record, and returns the
/// whole topology. Throws UsageError if `stored` is a dataset's record from another fleet, whose decisions this one
/// must not get, and Error if too few members answer to decide that.
std::shared_ptr<const Topology> apply_stored_rosters(const StoredSenderRecord& stored, const SenderOptions& options,
                                                     SendConfiguration& configuration, QuorumRunner& runner);

bool has_all_addresses(const SendConfiguration& configuration);
/// Gives the members whose names do not resolve their addresses in `stored`. Returns false if nothing has changed.
bool apply_stored_addresses(const StoredSenderRecord& stored, const SenderOptions& options,
                            SendConfiguration& configuration);

}  // namespace treecast
