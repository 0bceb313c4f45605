#include "protocol/state/voter_list.h"

#include <fmt/core.h>

#include <utility>

namespace treecast {
namespace {

bool is_over_half(uint64_t count, uint64_t total_count, bool has_tie_breaker) {
  return 2 * count + uint64_t{has_tie_breaker && total_count % 2 == 0} > total_count;
}

}  // namespace

bool is_majority(const Roster& roster, const RangeSet& members) {
  return is_over_half(members.count_values({0, roster.members.size()}), roster.members.size(),
                      members.contains_value(roster.members_by_name.front()));
}

uint64_t VoterList::Electorate::count_voters(const RangeSet& subset) const {
  uint64_t count = 0;
  for (const Range range : voters.get_ranges()) count += subset.count_values(range);
  return count;
}

RangeSet VoterList::add_roster(const ObjectReference& reference, const Roster& roster, bool is_newest) {
  Electorate& electorate = rosters_[reference];
  RangeSet changed_voters;
  for (MemberIndex index = 0; index < roster.members.size(); ++index) {
    const Member& member = roster.members[index];
    const auto [entry, is_new] = indexes_by_name_.try_emplace(member.name, voters_.size());
    if (is_new) voters_.push_back({member.name});
    public_keys_.resize(voters_.size());
    const std::optional<MemberKey> key = roster.find_public_key(index);
    if ((is_new || is_newest) && std::exchange(public_keys_[entry->second], key) != key)
      changed_voters.insert_value(entry->second);
    Address& address = voters_[entry->second].address;
    if (is_new || (is_newest && member.has_address() && member.address != address)) {
      address = member.address;
      changed_voters.insert_value(entry->second);
    }
    electorate.voters.insert_value(entry->second);
  }
  electorate.tie_breaker = indexes_by_name_.at(roster.members[roster.members_by_name.front()].name);
  return changed_voters;
}

bool VoterList::is_majority(const ObjectReference& roster, const RangeSet& voters) const {
  if (!has_roster(roster)) return false;
  const Electorate& electorate = rosters_.at(roster);
  return is_over_half(electorate.count_voters(voters), electorate.voters.count_values(),
                      voters.contains_value(electorate.tie_breaker));
}

bool VoterList::contains_all(const ObjectReference& roster, const RangeSet& voters) const {
  return has_roster(roster) && rosters_.at(roster).count_voters(voters) == rosters_.at(roster).voters.count_values();
}

std::string VoterList::describe_count(const ObjectReference& roster, const RangeSet& voters,
                                      std::string_view purpose) const {
  if (!has_roster(roster)) return "no member has supplied that roster";
  const Electorate& electorate = rosters_.at(roster);
  const uint64_t total_count = electorate.voters.count_values();
  const std::string tie_rule =
      total_count % 2 == 0 ? fmt::format(", or {} including {}", total_count / 2, voters_[electorate.tie_breaker].name)
                           : "";
  return fmt::format("{} of {} members agree, and {} needs {}{}", electorate.count_voters(voters), total_count, purpose,
                     total_count / 2 + 1, tie_rule);
}

}  // namespace treecast
