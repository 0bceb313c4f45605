#include "topology/site_boundary.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "plan_generators.h"
#include "topology/member_selector.h"

namespace treecast {
namespace {

Roster add_gateways(const Roster& roster, const std::vector<MemberIndex>& gateways) {
  std::vector<RosterRow> rows = roster.list_rows();
  for (const MemberIndex gateway : gateways) rows[gateway].is_gateway = true;
  return build_roster(std::move(rows));
}

RC_GTEST_PROP(SiteBoundary, EveryPlannedEdgeIsDirectAndEntersItsScopesOnce, ()) {
  const Roster plain = generate_roster();
  std::vector<MemberIndex> gateways(1 + generate_index(12));
  for (MemberIndex& gateway : gateways) gateway = generate_index(plain.members.size());
  const auto topology = build_topology(add_gateways(plain, gateways), generate_parameters(plain));
  const Roster& roster = topology->roster;
  const Plan& plan = topology->plan;
  for (StripeIndex stripe = 0; stripe < plan.get_stripe_count(); ++stripe) {
    RC_ASSERT(plan.get_children(stripe, kSenderIndex).size() == 1U);
    RC_ASSERT(may_leave_site(*topology, plan.get_children(stripe, kSenderIndex).front()));
    size_t rack_entry_count = 0;
    for (MemberIndex member = 0; member < roster.members.size(); ++member) {
      const MemberIndex parent = plan.get_parent(stripe, member);
      RC_ASSERT(may_talk_directly(*topology, member, parent));
      RC_ASSERT(parent == kSenderIndex || plan.precedes(stripe, parent, member));
      for (const MemberIndex backup : plan.get_backup_parents(stripe, member))
        RC_ASSERT(backup == kSenderIndex || plan.precedes(stripe, backup, member));
      rack_entry_count += is_in_same_scope(roster, &Member::rack, member, parent) ? 0 : 1;
    }
    RC_ASSERT(rack_entry_count == roster.rack_names.size());
  }
}

TEST(SiteBoundary, GatewaysInTwoRacksKeepEveryUploadAtOneCopy) {
  const Roster plain =
      build_roster(generate_rows({.site_count = 3, .racks_per_site = {10, 10}, .hosts_per_rack = {30, 30}}));
  const Roster roster = add_gateways(plain, {5, 170, 300, 331, 640, 899});
  EXPECT_EQ(get_max_host_load(roster, Plan(roster, {.chain_sites = true})), 8U);
}

TEST(SiteBoundary, SelectionKeepsTheAddressesOfOmittedGateways) {
  const Roster plain =
      build_roster(generate_rows({.site_count = 3, .racks_per_site = {1, 1}, .hosts_per_rack = {4, 4}}));
  const auto whole = build_topology(add_gateways(plain, {4, 5, 8}), {});
  const auto subset = restrict_topology(*whole, RangeSet{{0, 1}, {5, 8}});
  const std::optional<Roster> decoded = decode_roster(subset->encoded_roster);
  ASSERT_TRUE(decoded);
  EXPECT_TRUE(decoded->list_gateway_addresses(0).empty());
  EXPECT_EQ(decoded->list_gateway_addresses(1), whole->roster.list_gateway_addresses(1));
  EXPECT_EQ(encode_roster(build_roster(decoded->list_rows())), subset->encoded_roster);
}

}  // namespace
}  // namespace treecast
