#include "protocol/receiver/receiver_name.h"

namespace treecast {

bool ReceiverName::may_match(const NameHash& roster_name) const {
  return roster_name.whole_name == hash_.whole_name || (is_host_name_ && (roster_name.whole_name == hash_.first_label ||
                                                                          roster_name.first_label == hash_.whole_name));
}

std::optional<MemberIndex> ReceiverName::find_member(const Roster& roster) const {
  std::optional<MemberIndex> match = roster.find_member(name_);
  if (match || !is_host_name_) return match;
  for (MemberIndex member = 0; member < roster.members.size(); ++member) {
    if (!may_match(NameHash::compute(roster.members[member].name))) continue;
    if (match) return std::nullopt;
    match = member;
  }
  return match;
}

}  // namespace treecast
