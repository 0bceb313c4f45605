#pragma once

#include "wire/desired_state.h"

namespace treecast {

/// True if a member with `record` refuses `proposal`, because its label is the fleet's version. A majority that has the
/// verdict and lacks the proposal thus proves that the proposal's `revoke` has written no revocation, and writes none.
inline bool is_late_proposal(const DesiredState& record, const RevocationProposal& proposal) {
  const Announcement* fleet = record.find_fleet_announcement();
  return !proposal.is_abandoned && fleet != nullptr && fleet->transfer.version == proposal.label;
}

inline void remove_late_proposals(const DesiredState& record, DesiredState& entries) {
  std::erase_if(entries.revocation_proposals, [&](const auto& entry) { return is_late_proposal(record, entry.value); });
}

}  // namespace treecast
