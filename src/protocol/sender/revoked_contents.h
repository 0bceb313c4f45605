#pragma once

// Which contents a revocation bars under other labels.

#include "protocol/state/roster_quorum.h"

namespace treecast {

/// Returns the content hashes of `checksum` from a signed binding in the record or in a vote, or zeros.
ContentHashes find_content_hashes(const RosterQuorum& quorum, const Digest& checksum);

/// Adds a revocation of `label` to the record, unless that has one with all that is known of the label's contents.
/// Those are the contents of its signed binding of the highest rank, or else of the first of `unsigned_contents` that
/// has a checksum. Call it after the majority read. `generation` is the run's.
void revoke_label(RosterQuorum& quorum, const Signer& signer, const std::string& label,
                  const std::vector<LabelBinding>& unsigned_contents, uint64_t generation);

/// Abandons the open revocation proposals for the fleet's version that a majority has refused; see is_late_proposal().
/// Returns false if there are none.
bool abandon_fleet_proposals(RosterQuorum& quorum, const Signer& signer);

/// True if the fleet's version has these contents, which no revocation of another label then bars.
bool has_fleet_contents(const SenderRecord& record, const Digest& checksum, const ContentHashes& content_hashes);

/// Returns the label of the fleet's version, or an empty string. Until the current key has signed one, also believes
/// announcements in the members' records that the sender cannot verify.
std::string find_fleet_label(const RosterQuorum& quorum);

}  // namespace treecast
