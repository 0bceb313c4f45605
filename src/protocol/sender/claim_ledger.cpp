#include "protocol/sender/claim_ledger.h"

#include <utility>

namespace treecast {
namespace {

/// A pass over the records takes about a hundredth of this for each member.
constexpr Duration kUpdateIntervalPerMember = 1us;

}  // namespace

void ClaimLedger::apply_summary(const Summary& summary, std::span<const BranchMatch> branches,
                                const std::optional<Digest>& final_digest, TimePoint now) {
  for (const Registration& registration : summary.registrations) {
    if (registration.member < members_.size()) apply_registration(registration, now);
  }
  for (size_t index = 0; index < summary.claims.size(); ++index) {
    const Claim& claim = summary.claims[index];
    PendingClaim added{.durable_end = branches[index] == BranchMatch::kSame ? claim.durable_end : 0,
                       .epoch = claim.epoch,
                       .is_publication = final_digest && claim.published_digest == final_digest,
                       .arrival_time = now,
                       .members = claim.members};
    added.members.erase({members_.size(), std::numeric_limits<uint64_t>::max()});
    joined_members_.insert_all(added.members);
    if (claim.first_offset > 0) raise_first_offsets(added.members, claim.first_offset);
    for (PendingClaim& earlier : pending_claims_) {
      if (earlier.durable_end <= added.durable_end && earlier.epoch <= added.epoch &&
          (added.is_publication || !earlier.is_publication))
        earlier.members.erase_all(added.members);
    }
    std::erase_if(pending_claims_, [](const PendingClaim& earlier) { return earlier.members.empty(); });
    pending_claims_.push_back(std::move(added));
  }
}

TimePoint ClaimLedger::get_update_time() const {
  return pending_claims_.empty() ? kInfiniteFuture : update_time_ + kUpdateIntervalPerMember * std::ssize(members_);
}

void ClaimLedger::update_records(TimePoint now) {
  for (const PendingClaim& claim : std::exchange(pending_claims_, {})) apply_claim(claim);
  update_time_ = now;
}

void ClaimLedger::apply_registration(const Registration& registration, TimePoint now) {
  RangeSet members = registration.get_members();
  members.erase({members_.size(), std::numeric_limits<uint64_t>::max()});
  joined_members_.insert_all(members);
  const bool is_bundled = !registration.bundled_members.empty();
  // A member that has changed its parent may have been admitted in another way since the bundle first arrived.
  const bool is_repeated = is_bundled && !bundle_incarnations_.insert(registration.incarnation).second;
  for (const Range range : members.get_ranges()) {
    for (auto member = static_cast<MemberIndex>(range.begin); member < range.end; ++member) {
      MemberRecord& record = members_[member];
      record.last_seen_time = now;
      if (!is_bundled) record.first_offset = std::max(record.first_offset, registration.first_offset);
      if (!is_repeated) record_incarnation(member, {.identifier = registration.incarnation, .is_bundled = is_bundled});
    }
  }
}

void ClaimLedger::record_incarnation(MemberIndex member, Incarnation incarnation) {
  MemberRecord& record = members_[member];
  const std::optional<Incarnation> previous = incarnations_[member];
  if (previous && previous->identifier == incarnation.identifier) return;
  for (PendingClaim& claim : pending_claims_) claim.members.erase(Range::from_value(member));
  // Members claim only after an admission in this generation, so no claim can precede the first incarnation.
  incarnation.first_epoch = previous ? ++epoch_ : 0;
  incarnations_[member] = incarnation;
  if (!previous) {
    if (!record.was_seen_before_reload) events_.push_back({MemberEvent::Kind::kJoined, member});
    return;
  }
  // Two heads bundle a member that changes its parent while it joins. If it has restarted, it has lost nothing.
  const bool has_state = record.confirmed_end > 0 || record.published_time || record.notice;
  if ((previous->is_bundled || incarnation.is_bundled) && !has_state) return;
  record.confirmed_end = 0;
  ++record.restart_count;
  record.published_time.reset();
  events_.push_back({MemberEvent::Kind::kRestarted, member});
}

void ClaimLedger::raise_first_offsets(const RangeSet& members, uint64_t first_offset) {
  for (const Range range : members.get_ranges()) {
    for (MemberRecord& record : std::span(members_).subspan(range.begin, range.size()))
      record.first_offset = std::max(record.first_offset, first_offset);
  }
}

void ClaimLedger::apply_claim(const PendingClaim& claim) {
  for (const Range range : claim.members.get_ranges()) {
    for (uint64_t member = range.begin; member < range.end; ++member) {
      MemberRecord& record = members_[member];
      record.last_seen_time = std::max(record.last_seen_time, std::optional(claim.arrival_time));
      if (!incarnations_[member] || claim.epoch < incarnations_[member]->first_epoch) continue;
      record.confirmed_end = std::max(record.confirmed_end, claim.durable_end);
      if (claim.is_publication && !record.published_time) {
        record.published_time = claim.arrival_time;
        events_.push_back({MemberEvent::Kind::kPublished, static_cast<MemberIndex>(member)});
      }
    }
  }
}

}  // namespace treecast
