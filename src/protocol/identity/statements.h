#pragma once

// What a member's MAC covers. Each function names its fields, so that a field of a later release changes no digest.

#include "protocol/environment.h"

namespace treecast {

/// Each is the same for all members that say the same in one generation.
Digest compute_statement(const Announcement& announcement, const Claim& claim);
Digest compute_statement(const Announcement& announcement, const Vote& vote);
Digest compute_statement(const VoteRequest& request, const VoteReply& reply);
Digest compute_statement(const ExtentQuery& query, const ExtentReply& reply);
Digest compute_statement(const LeaderQuery& query, const LeaderReply& reply);

/// Returns the key among those of `verifier` that has signed `announcement`.
std::optional<PublicKey> find_signer(const Signed<Announcement>& announcement, const Verifier& verifier);

/// Returns this node's MAC of `statement` for the owner of `peer_key`, or nullopt if either has no valid key.
std::optional<Mac> compute_peer_mac(const Environment& environment, const std::optional<PublicKey>& peer_key,
                                    const Digest& statement);

/// A receiver's MAC for its `reply` to a sender's `query`, if the query asks for one and `verifier` accepts that
/// sender.
void authenticate_reply(const Environment& environment, const Verifier& verifier, const auto& query, auto& reply) {
  if (query.sender_key_id == 0) return;
  reply.mac =
      compute_peer_mac(environment, find_sender_key(verifier, query.sender_key_id), compute_statement(query, reply));
}

/// The sender_key_id for a sender's query to the member with `member_key`.
inline SenderKeyId select_sender_key_id(const Environment& environment, const std::optional<PublicKey>& member_key) {
  return member_key && environment.identity ? compute_sender_key_id(environment.identity->get_public_key()) : 0;
}

/// True if the member has no key, or has made this `reply` to the sender's `query`.
bool is_reply_authentic(const Environment& environment, const std::optional<PublicKey>& member_key, const auto& query,
                        const auto& reply) {
  if (!member_key) return true;
  const std::optional<Mac> expected = compute_peer_mac(environment, member_key, compute_statement(query, reply));
  return expected && reply.mac && are_macs_equal(*expected, *reply.mac);
}

/// Fault::detail for a member whose address answers without its identity.
constexpr char kWrongIdentityDetail[] = "the address answers without the host key of the roster's public_key";

}  // namespace treecast
