#pragma once

#include "wire/announcement.h"

namespace treecast {

/// Where polling a whole roster is too expensive, a sender asks this many members.
constexpr size_t kMaxSampleSize = 64;

/// True if `members` is over half of the roster, or exactly half with its first name. Of a set and its complement,
/// exactly one is a majority.
bool is_majority(const Roster& roster, const RangeSet& members);

/// Numbers the members of several rosters. A name is one voter, whatever its addresses are.
class VoterList {
 public:
  /// The first roster's member indexes are also voter indexes. `is_newest` lets the addresses and public keys replace
  /// known ones. Returns the voters that are new or have changed.
  RangeSet add_roster(const ObjectReference& reference, const Roster& roster, bool is_newest);

  const std::vector<Member>& get_voters() const { return voters_; }
  const std::optional<MemberKey>& get_public_key(MemberIndex voter) const { return public_keys_[voter]; }
  bool has_roster(const ObjectReference& roster) const { return rosters_.contains(roster); }
  /// These return false for an unknown roster.
  bool is_majority(const ObjectReference& roster, const RangeSet& voters) const;
  bool contains_all(const ObjectReference& roster, const RangeSet& voters) const;
  /// For example "2 of 5 members agree, and publication needs 3".
  std::string describe_count(const ObjectReference& roster, const RangeSet& voters, std::string_view purpose) const;

 private:
  struct Electorate {
    RangeSet voters;
    MemberIndex tie_breaker = 0;

    uint64_t count_voters(const RangeSet& subset) const;
  };

  std::vector<Member> voters_;
  std::vector<std::optional<MemberKey>> public_keys_;
  std::map<std::string, MemberIndex> indexes_by_name_;
  std::map<ObjectReference, Electorate> rosters_;
};

}  // namespace treecast
