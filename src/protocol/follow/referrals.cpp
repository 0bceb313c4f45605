#include "protocol/follow/referrals.h"

#include <algorithm>

#include "protocol/distance.h"

namespace treecast {
namespace {

constexpr size_t kMaxArchiveCount = 4;
/// In bytes of an IPv6 or IPv4-mapped address: /24, /16 and any IPv4 address; /64, /48 and /8.
constexpr std::array<ptrdiff_t, 3> kIpv4PrefixSizes{15, 14, 12};
constexpr std::array<ptrdiff_t, 3> kIpv6PrefixSizes{8, 6, 1};

void add_address(std::vector<Address>& addresses, const Address& address) {
  if (address.port != 0 && std::ranges::count(addresses, address) == 0) addresses.push_back(address);
}

}  // namespace

std::vector<Address> list_replacement_members(const Roster& roster, std::optional<MemberIndex> self) {
  const auto member_count = static_cast<MemberIndex>(roster.members.size());
  const MemberIndex origin = self.value_or(0);
  std::vector<MemberIndex> members{origin};
  for (MemberIndex distance = 1; distance < member_count; distance *= 2)
    members.push_back((origin + distance) % member_count);
  const size_t max_count = members.size() + kMaxArchiveCount;
  for (MemberIndex member = 0; member < member_count && members.size() < max_count; ++member) {
    if (roster.members[member].role == MemberRole::kArchive) members.push_back(member);
  }
  std::ranges::stable_sort(members, {}, [&](MemberIndex member) { return compute_distance(roster, origin, member); });
  std::vector<Address> addresses;
  for (const MemberIndex member : members) {
    if (member != self) add_address(addresses, roster.members[member].address);
  }
  return addresses;
}

std::vector<Address> list_supplying_peers(std::span<const Address> earlier, const Address& address) {
  std::vector<Address> peers;
  for (const ptrdiff_t prefix_size : address.is_ipv4() ? kIpv4PrefixSizes : kIpv6PrefixSizes) {
    std::vector<Address> group;
    std::ranges::copy_if(earlier, std::back_inserter(group), [&](const Address& other) {
      return other != address && std::equal(other.ip.begin(), other.ip.begin() + prefix_size, address.ip.begin());
    });
    if (group.empty()) continue;
    // The parent in the tree, the predecessor, which is a leaf, and the root.
    for (const size_t index : {(group.size() - 1) / 2, group.size() - 1, size_t{0}}) add_address(peers, group[index]);
  }
  return peers;
}

}  // namespace treecast
