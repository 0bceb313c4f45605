#include "topology/roster_change.h"

#include <gtest/gtest.h>

#include "base/host_port.h"
#include "fleet.h"

namespace treecast {
namespace {

/// Adds and removes random members. Returns the share of the remaining members' parents, over all stripes, that stay.
double measure_kept_parent_share(const FleetShape& shape, uint32_t added_count, uint32_t removed_count) {
  std::mt19937 random(shape.seed);
  std::vector<RosterRow> rows = generate_rows(shape);
  const auto previous = build_topology(build_roster(rows), {});
  std::ranges::shuffle(rows, random);
  rows.resize(rows.size() - removed_count);
  const std::vector<RosterRow> remaining_rows = rows;
  for (uint32_t index = 0; index < added_count; ++index) {
    rows.push_back(
        {fmt::format("new{}", index), Address::from_ipv4(0x7f100000 + index, 1), rows[index].site, rows[index].rack});
  }
  const auto next = decode_topology(encode_roster(continue_roster(previous->roster, build_roster(rows))), {});

  double kept_count = 0;
  for (StripeIndex stripe = 0; stripe < 8; ++stripe) {
    const auto get_parent_name = [&](const Topology& topology, const std::string& name) {
      const MemberIndex parent = topology.plan.get_parent(stripe, topology.roster.find_member(name).value());
      return parent == kSenderIndex ? "" : topology.roster.members[parent].name;
    };
    for (const RosterRow& row : remaining_rows)
      kept_count += get_parent_name(*previous, row.name) == get_parent_name(*next, row.name);
  }
  return kept_count / static_cast<double>(8 * remaining_rows.size());
}

TEST(RosterChange, MostParentsStay) {
  for (uint32_t seed = 1; seed <= 5; ++seed) {
    EXPECT_GT(measure_kept_parent_share({3, {68}, {1, 48}, {1}, seed}, 50, 50), 0.85);
    EXPECT_GT(measure_kept_parent_share({.hosts_per_rack = {50, 1000}, .seed = seed}, 1, 0), 0.75);
    EXPECT_GT(measure_kept_parent_share({.hosts_per_rack = {50, 1000}, .seed = seed}, 0, 1), 0.75);
  }
}

TEST(RosterChange, ReaddressedHostKeepsItsPositionAndARepeatedReloadChangesNothing) {
  std::vector<RosterRow> rows = generate_rows({.hosts_per_rack = {5}, .members_per_host = {2}});
  const Roster previous = build_roster(rows);
  rows[0].address.ip = rows[1].address.ip = resolve_address("127.9.9.9").ip;
  const Roster next = continue_roster(previous, build_roster(rows));
  EXPECT_EQ(next.members_by_name, previous.members_by_name);
  EXPECT_EQ(compare_rosters(previous, next).moved_count, 2U);
  EXPECT_EQ(encode_roster(continue_roster(next, build_roster(rows))), encode_roster(next));
}

TEST(RosterChange, UnresolvedMemberKeepsItsAddressUnlessAnotherHasIt) {
  const Address first = resolve_address("127.0.0.1");
  const Address second = resolve_address("127.0.0.2");
  const Roster next = continue_roster(
      build_roster({{"a", first}, {"b", second}}),
      build_roster(
          {{.name = "a", .address_error = "timeout"}, {.name = "b", .address_error = "timeout"}, {"c", second}}));
  EXPECT_EQ(next.members[*next.find_member("a")].address, first);
  EXPECT_EQ(next.address_errors, (std::map<MemberIndex, std::string>{{*next.find_member("b"), "timeout"}}));
}

}  // namespace
}  // namespace treecast
