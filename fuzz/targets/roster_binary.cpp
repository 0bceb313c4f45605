#include "../harness.h"
#include "topology/roster_csv.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() {
  return {encode_roster(parse_roster_csv("name,address,site,rack\na,10.0.0.1,x,1\nb,10.0.0.2,x,2\nc,10.0.1.1,y,1\n")),
          encode_roster(parse_roster_csv("name,address\na,[::1]:1\nb,[::1]:2\n")),
          encode_roster(parse_roster_csv("name,address,public_key\na,[::1]:1,\nb,[::1]:2," + std::string(64, 'e')))};
}

void check_input(ByteView input) {
  const std::optional<Roster> roster = decode_roster(input);
  if (!roster) return;
  for (MemberIndex index = 0; index < roster->members.size(); ++index) {
    const Member& member = roster->members[index];
    TREECAST_CHECK(roster->find_member(member.name) == index);
    TREECAST_CHECK(member.site < roster->site_names.size() && member.rack < roster->rack_names.size());
  }
}

}  // namespace treecast::fuzz
