#include "protocol/receiver/receiver_name.h"

#include <boost/algorithm/string/predicate.hpp>
#include <utility>

namespace treecast {

ReceiverName::ReceiverName(std::string name, bool is_host_name, const Namesakes& stored)
    : name_(std::move(name)), hash_(NameHash::compute(name_)), is_host_name_(is_host_name) {
  if (stored.host_name == name_) namesakes_.insert(stored.names.begin(), stored.names.end());
}

bool ReceiverName::may_match(const NameHash& roster_name) const {
  return roster_name.whole_name == hash_.whole_name || (is_host_name_ && (roster_name.whole_name == hash_.first_label ||
                                                                          roster_name.first_label == hash_.whole_name));
}

std::optional<MemberIndex> ReceiverName::find_member(const Roster& roster) const {
  std::optional<MemberIndex> match = roster.find_member(name_);
  if (match || !is_host_name_) return match;
  const std::vector<MemberIndex> matches = list_matches(roster);
  if (matches.size() != 1 || namesakes_.contains(roster.members[matches.front()].name)) return std::nullopt;
  return matches.front();
}

void ReceiverName::record_roster(const Roster& roster) {
  if (!is_host_name_) return;
  const std::vector<MemberIndex> matches = list_matches(roster);
  if (matches.size() < 2) return;
  for (const MemberIndex member : matches) {
    const std::string& name = roster.members[member].name;
    if (name != name_ && NameHash::compute(name).whole_name != recipient_hash_) namesakes_.insert(name);
  }
}

void ReceiverName::record_recipient_name(const NameHash& roster_name) {
  if (std::exchange(recipient_hash_, roster_name.whole_name) == roster_name.whole_name) return;
  std::erase_if(namesakes_,
                [&](const std::string& name) { return NameHash::compute(name).whole_name == recipient_hash_; });
}

std::vector<MemberIndex> ReceiverName::list_matches(const Roster& roster) const {
  const std::string_view first_label = std::string_view(name_).substr(0, name_.find('.'));
  std::vector<MemberIndex> matches;
  for (MemberIndex member = 0; member < roster.members.size(); ++member) {
    const std::string& name = roster.members[member].name;
    // The comparison of the prefix spares most hashes.
    if (boost::istarts_with(name, first_label, std::locale::classic()) && may_match(NameHash::compute(name)))
      matches.push_back(member);
  }
  return matches;
}

}  // namespace treecast
