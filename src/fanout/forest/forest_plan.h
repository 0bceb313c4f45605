#pragma once

#include "topology/plan.h"

namespace treecast {

/// An index into ForestPlan::machines.
using MachineIndex = uint32_t;

constexpr uint32_t kForestStripeCount = 8;

/// One daemon's view of one stripe. Each list is in order of preference: its first live machine is used.
struct ForestStripe {
  /// The planned parent, then all other machines that precede this one, nearest first. Empty at the planned root.
  std::vector<MachineIndex> parents;
  /// All machines, in the stripe's order. Every live machine has a live predecessor as its parent, except the first,
  /// which is therefore the root.
  std::vector<MachineIndex> roots;
  /// The same, for this machine's site.
  std::vector<MachineIndex> site_roots;
};

struct ForestPlan {
  std::vector<Member> machines;  ///< One for each IP address, with its daemon's address.
  MachineIndex local_machine = 0;
  std::array<ForestStripe, kForestStripeCount> stripes;
  uint32_t hash = 0;  ///< Of the order of the machines in all stripes.
};

/// `daemon_address` must have the IP address of a member; all daemons use its port. A machine belongs to the site and
/// rack of its first member.
ForestPlan build_forest_plan(const Roster& roster, uint32_t sender_site, const Address& daemon_address);

}  // namespace treecast
