#include "fanout/forest/forest_plan.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <random>
#include <set>

namespace treecast {
namespace {

Roster build_machine_roster(const Roster& roster, uint16_t port) {
  std::set<Address> addresses;
  std::vector<RosterRow> rows;
  for (const Member& member : roster.members) {
    const Address address{member.address.ip, port};
    if (!addresses.insert(address).second) continue;
    rows.push_back({address.format_ip(), address, roster.site_names[member.site], roster.rack_names[member.rack]});
  }
  return build_roster(std::move(rows));
}

/// Breadth-first, with the root's site ahead of the others, so that a replacement root is in the same site.
std::vector<MachineIndex> order_machines(const Plan& plan, StripeIndex stripe, const std::vector<Member>& machines) {
  std::vector<MachineIndex> order{plan.get_children(stripe, kSenderIndex).front()};
  for (size_t index = 0; index < order.size(); ++index) {
    const std::span<const MemberIndex> children = plan.get_children(stripe, order[index]);
    order.insert(order.end(), children.begin(), children.end());
  }
  const uint32_t root_site = machines[order.front()].site;
  std::stable_partition(order.begin(), order.end(),
                        [&](MachineIndex index) { return machines[index].site == root_site; });
  return order;
}

ForestStripe build_stripe(const Plan& plan, StripeIndex stripe, const std::vector<Member>& machines,
                          MachineIndex local) {
  const auto is_in_site = [&](MachineIndex index) { return machines[index].site == machines[local].site; };
  const auto is_in_rack = [&](MachineIndex index) { return machines[index].rack == machines[local].rack; };
  const auto is_planned = [&](MachineIndex index) { return index == plan.get_parent(stripe, local); };

  ForestStripe result{.roots = order_machines(plan, stripe, machines)};
  std::copy_if(result.roots.begin(), result.roots.end(), std::back_inserter(result.site_roots), is_in_site);
  std::vector<MachineIndex>& parents = result.parents;
  parents.assign(result.roots.begin(), std::find(result.roots.begin(), result.roots.end(), local));
  // The shuffle spreads the orphans of one machine over many adopters.
  std::shuffle(parents.begin(), parents.end(), std::mt19937(local * kForestStripeCount + stripe));
  std::stable_partition(parents.begin(), parents.end(), is_in_site);
  std::stable_partition(parents.begin(), parents.end(), is_in_rack);
  std::stable_partition(parents.begin(), parents.end(), is_planned);
  return result;
}

}  // namespace

ForestPlan build_forest_plan(const Roster& roster, uint32_t sender_site, const Address& daemon_address) {
  const Roster machine_roster = build_machine_roster(roster, daemon_address.port);
  const auto find_machine = [&](const Address& address) {
    return machine_roster.find_member(address.format_ip()).value();
  };
  const auto is_in_sender_site = [&](const Member& member) { return member.site == sender_site; };
  const Address& root_site_address =
      std::find_if(roster.members.begin(), roster.members.end(), is_in_sender_site)->address;

  ForestPlan result{machine_roster.members, find_machine(daemon_address)};
  const Plan plan(machine_roster, {.stripe_count = kForestStripeCount,
                                   .sender_site = result.machines[find_machine(root_site_address)].site});
  boost::crc_32_type hash;
  for (StripeIndex stripe = 0; stripe < kForestStripeCount; ++stripe) {
    result.stripes[stripe] = build_stripe(plan, stripe, result.machines, result.local_machine);
    for (const MachineIndex machine : result.stripes[stripe].roots) {
      const auto& ip = result.machines[machine].address.ip;
      hash.process_bytes(ip.data(), ip.size());
    }
  }
  result.hash = hash.checksum();
  return result;
}

}  // namespace treecast
