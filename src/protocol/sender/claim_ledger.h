#pragma once

#include <set>

#include "protocol/log_store.h"
#include "protocol/sender/sender_status.h"

namespace treecast {

/// What each member has confirmed. A claim counts only for the members that it names, and only if it was made after
/// the sender last learned of a new incarnation of that member.
class ClaimLedger {
 public:
  /// Updates the confirmation fields of `members`, and appends to `events`.
  ClaimLedger(std::vector<MemberRecord>& members, std::vector<MemberEvent>& events)
      : members_(members), events_(events), incarnations_(members.size()) {}

  /// `branches` has an element for each claim. Without kSame, a claim shows that its members are alive, but confirms no
  /// bytes. A claim of publication counts only with `final_digest`. Claims wait as intervals for update_records(), so
  /// the cost does not depend on the number of members that they name.
  void apply_summary(const Summary& summary, std::span<const BranchMatch> branches,
                     const std::optional<Digest>& final_digest, TimePoint now);
  /// When update_records() is due. The interval grows with the roster, so the updates take a fixed share of the time.
  TimePoint get_update_time() const;
  void update_records(TimePoint now);

  uint64_t get_epoch() const { return epoch_; }
  /// Voids no claim. See LeadershipCheck.
  uint64_t advance_epoch() { return ++epoch_; }
  /// The members that any registration or claim has named.
  uint32_t get_joined_count() const { return static_cast<uint32_t>(joined_members_.count_values()); }

 private:
  struct Incarnation {
    uint64_t identifier = 0;
    uint64_t first_epoch = 0;
    bool is_bundled = false;
  };

  struct PendingClaim {
    Offset durable_end = 0;
    uint64_t epoch = 0;
    bool is_publication = false;
    TimePoint arrival_time;
    RangeSet members;  ///< Without those for which a later claim says as much.
  };

  void apply_registration(const Registration& registration, TimePoint now);
  void record_incarnation(MemberIndex member, Incarnation incarnation);
  void raise_first_offsets(const RangeSet& members, uint64_t first_offset);
  void apply_claim(const PendingClaim& claim);

  std::vector<MemberRecord>& members_;
  std::vector<MemberEvent>& events_;
  std::vector<std::optional<Incarnation>> incarnations_;
  std::set<uint64_t> bundle_incarnations_;  ///< All so far.
  uint64_t epoch_ = 0;
  RangeSet joined_members_;
  std::vector<PendingClaim> pending_claims_;
  TimePoint update_time_ = kInfinitePast;
};

}  // namespace treecast
