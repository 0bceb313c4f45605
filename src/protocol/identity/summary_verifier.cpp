#include "protocol/identity/summary_verifier.h"

#include <utility>

#include "protocol/identity/statements.h"

namespace treecast {

SummaryVerifier::SummaryVerifier(const TransferContext& context, const LogSource& source)
    : context_(context),
      source_(source),
      keyed_members_(context.topology->roster.list_keyed_members()),
      mac_keys_(keyed_members_.get_upper_bound()) {}

RangeSet SummaryVerifier::verify_summary(Summary& summary) {
  if (keyed_members_.empty()) return {};
  RangeSet rejected_members;
  const auto verify_entry = [&](auto& entry) {
    if (!entry.mac) return entry.members.erase_all(keyed_members_);
    if (entry.members.empty() ||
        is_aggregate_valid(entry.members, compute_statement(context_.get_announcement(), entry), *entry.mac))
      return;
    rejected_members.insert_value(std::exchange(entry.members, {}).get_ranges().front().begin);
  };
  for (Claim& claim : summary.claims) {
    // A head claims no bytes for the registrations that it defers.
    if (claim.mac || claim.durable_end > 0 || claim.published_digest) verify_entry(claim);
    if (!claim.mac) claim.first_offset = 0;
    if (!claim.mac || !context_.is_stream() || claim.durable_end >= source_.get_status().produced_end) continue;
    if (const Offset boundary = source_.find_frame_begin(claim.durable_end); boundary > 0) claim.durable_end = boundary;
  }
  for (Vote& vote : summary.votes) verify_entry(vote);
  // A registration has no MAC, so only a claim shows that a keyed member has joined late. Heads bundle no late join.
  for (Registration& registration : summary.registrations) {
    if (keyed_members_.contains_value(registration.member) || !registration.bundled_members.empty())
      registration.first_offset = 0;
  }
  std::erase_if(summary.claims, [](const Claim& claim) { return claim.members.empty(); });
  std::erase_if(summary.votes, [](const Vote& vote) { return vote.members.empty(); });

  context_.environment.counters.invalid_messages += rejected_members.empty() ? 0 : 1;
  if (!rejected_members.empty() && !std::exchange(has_logged_rejection_, true)) {
    context_.write_log(LogLevel::kWarning,
                       "ignoring confirmations or votes that the named members' host keys do not authenticate; a "
                       "receiver forges reports");
  }
  return rejected_members;
}

bool SummaryVerifier::is_aggregate_valid(const RangeSet& members, const Digest& statement, const Mac& aggregate) {
  Mac expected{};
  for (const Range range : members.get_ranges()) {
    if (!keyed_members_.contains(range)) return false;
    for (uint64_t member = range.begin; member < range.end; ++member) {
      const std::optional<MacKey>*& key = mac_keys_[member];
      if (!key) key = &context_.environment.identity->derive_mac_key(*context_.topology->roster.public_keys[member]);
      if (!*key) return false;
      add_to_aggregate(expected, compute_mac(**key, statement));
    }
  }
  return are_macs_equal(expected, aggregate);
}

}  // namespace treecast
