#include "protocol/sender/claim_ledger.h"

namespace treecast {

void ClaimLedger::apply_summary(const Summary& summary, std::span<const BranchMatch> branches,
                                const std::optional<Digest>& final_digest, TimePoint now) {
  for (const Registration& registration : summary.registrations) {
    if (registration.member < members_.size()) apply_registration(registration, now);
  }
  for (size_t index = 0; index < summary.claims.size(); ++index) {
    const Claim& claim = summary.claims[index];
    apply_claim(claim, branches[index], final_digest && claim.published_digest == final_digest, now);
  }
}

void ClaimLedger::record_contact(MemberRecord& record, TimePoint now) {
  if (!record.last_seen_time) ++joined_count_;
  record.last_seen_time = now;
}

void ClaimLedger::apply_registration(const Registration& registration, TimePoint now) {
  MemberRecord& record = members_[registration.member];
  std::optional<Incarnation>& incarnation = incarnations_[registration.member];
  record_contact(record, now);
  record.first_offset = std::max(record.first_offset, registration.first_offset);
  if (!incarnation) {
    // Members claim only after an admission in this generation, so no earlier claim can exist.
    incarnation = Incarnation{registration.incarnation, 0};
    if (!record.was_seen_before_reload) events_.push_back({MemberEvent::Kind::kJoined, registration.member});
  } else if (incarnation->identifier != registration.incarnation) {
    incarnation = Incarnation{registration.incarnation, ++epoch_};
    record.confirmed_end = 0;
    record.published_time.reset();
    events_.push_back({MemberEvent::Kind::kRestarted, registration.member});
  }
}

void ClaimLedger::apply_claim(const Claim& claim, BranchMatch branch, bool is_publication, TimePoint now) {
  for (const Range range : claim.members.get_ranges()) {
    for (uint64_t member = range.begin; member < std::min<uint64_t>(range.end, members_.size()); ++member) {
      MemberRecord& record = members_[member];
      record_contact(record, now);
      if (!incarnations_[member] || claim.epoch < incarnations_[member]->first_epoch) continue;
      if (branch == BranchMatch::kSame) record.confirmed_end = std::max(record.confirmed_end, claim.durable_end);
      if (is_publication && !record.published_time) {
        record.published_time = now;
        events_.push_back({MemberEvent::Kind::kPublished, static_cast<MemberIndex>(member)});
      }
    }
  }
}

}  // namespace treecast
