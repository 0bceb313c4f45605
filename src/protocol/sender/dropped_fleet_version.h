#pragma once

// Release 0.3.0 dropped the entry of the fleet's version together with its key. Until the next fleet-wide verdict, the
// record shows only that this version is older than its canaries.

#include "protocol/state/roster_quorum.h"

namespace treecast {

/// True if the record has no fleet's version, and `label` may name the one that it has lost.
bool may_be_dropped_fleet_version(const RosterQuorum& quorum, const std::string& label);

/// True if the record or a vote shows that an earlier key has committed `label`, which `quorum` votes on.
bool is_label_of_earlier_key(const RosterQuorum& quorum, const std::string& label);

/// Returns LabelBinding::precedes_canaries for the next binding of `run`, whose contents have `checksum`. That binding
/// and the run's verdict would otherwise make the label look like a canary's. Call it after the majority read.
bool should_mark_binding(const RosterQuorum& quorum, const Announcement& run, const Digest& checksum);

}  // namespace treecast
