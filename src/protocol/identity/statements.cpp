#include "protocol/identity/statements.h"

#include "crypto/sha256.h"

namespace treecast {
namespace {

Digest hash_fields(const std::string& context, const auto&... fields) {
  Bytes bytes;
  Encoder{bytes}(context, fields...);
  return compute_sha256(bytes);
}

/// The binding has the sender's signature, and heads replace it with a higher one.
Digest hash_vote(const Vote& vote) {
  return hash_fields("vote", vote.state.digest, vote.state.size, vote.is_durable, vote.has_label_vote, vote.checksum,
                     vote.is_unconfirmed);
}

Digest hash_extent(const LogExtent& extent) {
  return hash_fields("extent", extent.retained.begin, extent.retained.end, extent.last_frame_offset,
                     extent.release_offset, extent.entry_offset, extent.is_damaged, extent.is_catching_up,
                     extent.last_run_id);
}

Digest hash_spool(const SpoolSummary& spool) {
  return hash_fields("spool", spool.is_informed, spool.is_replaced, spool.synced_end, spool.last_run_id,
                     spool.name_reuse, spool.synced_run_id);
}

Digest hash_announcement(const Signed<Announcement>& announcement) { return compute_sha256(announcement.bytes); }

template <typename T>
std::optional<Digest> hash_optional(const std::optional<T>& value, Digest (*hash_value)(const T&)) {
  return value ? std::optional(hash_value(*value)) : std::nullopt;
}

}  // namespace

// Heads lower the epoch when they merge, so it is not covered. A head that raises it only repeats an earlier claim.
Digest compute_statement(const Announcement& announcement, const Claim& claim) {
  return hash_fields("treecast claim 1", announcement.transfer.id, announcement.generation, claim.durable_end,
                     claim.published_digest, claim.run_id, claim.first_offset);
}

Digest compute_statement(const Announcement& announcement, const Vote& vote) {
  return hash_fields("treecast vote 1", announcement.transfer.id, announcement.generation, hash_vote(vote));
}

Digest compute_statement(const VoteRequest& request, const VoteReply& reply) {
  return hash_fields("treecast vote reply 1", request.token, request.kind, request.name, request.label,
                     hash_optional(reply.vote, hash_vote), reply.fault.has_value(), reply.is_current, reply.has_dataset,
                     hash_optional(reply.unfinished, hash_announcement), reply.version_generation,
                     reply.earlier_fleet_label, reply.earlier_fleet_generation);
}

Digest compute_statement(const ExtentQuery& query, const ExtentReply& reply) {
  return hash_fields("treecast extent reply 1", query.token, query.stream_name, query.entry_margin,
                     hash_optional(query.fence, hash_announcement), query.transfer ? query.transfer->id : 0,
                     hash_optional(reply.extent, hash_extent), hash_optional(reply.announcement, hash_announcement),
                     reply.has_failed, hash_optional(reply.spool, hash_spool));
}

Digest compute_statement(const LeaderQuery& query, const LeaderReply& reply) {
  return hash_fields("treecast leader reply 1", query.token, query.kind, query.name,
                     hash_optional(reply.announcement, hash_announcement), reply.lease_holder_id, reply.silence_ms,
                     reply.has_tick, reply.durable_end);
}

std::optional<PublicKey> find_signer(const Signed<Announcement>& announcement, const Verifier& verifier) {
  for (const PublicKey& key : verifier.list_accepted_keys()) {
    if (announcement.verify(Verifier({key}))) return key;
  }
  return std::nullopt;
}

std::optional<Mac> compute_peer_mac(const Environment& environment, const std::optional<PublicKey>& peer_key,
                                    const Digest& statement) {
  if (!environment.identity || !peer_key) return std::nullopt;
  const std::optional<MacKey>& key = environment.identity->derive_mac_key(*peer_key);
  return key ? std::optional(compute_mac(*key, statement)) : std::nullopt;
}

}  // namespace treecast
