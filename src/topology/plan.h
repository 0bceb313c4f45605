#pragma once

#include <memory>
#include <span>
#include <vector>

#include "topology/roster.h"

namespace treecast {

using StripeIndex = uint32_t;
constexpr uint32_t kMaxStripeCount = 32;

struct PlanParameters {
  uint32_t stripe_count = 8;
  uint32_t max_children = 0;  ///< Per head and stripe, counting children on other hosts. 0 selects the default.
  uint32_t sender_site = 0;   ///< The site that holds the root of every stripe.

  bool operator==(const PlanParameters&) const = default;
  void visit_fields(auto& visit) { visit(stripe_count, max_children, sender_site); }
};

/// One acknowledgment tree per stripe: a pure function of the roster and the parameters.
class Plan {
 public:
  Plan(const Roster& roster, const PlanParameters& parameters);

  uint32_t get_stripe_count() const;
  /// Returns kSenderIndex for the stripe's root.
  MemberIndex get_parent(StripeIndex stripe, MemberIndex member) const;
  /// `member` may be kSenderIndex, which has exactly one child per stripe.
  std::span<const MemberIndex> get_children(StripeIndex stripe, MemberIndex member) const;
  /// Replacements for the planned parent, most preferred first. All precede `member` in the stripe's order, so no
  /// loop can form. Members of the same host come first, then of the rack, the site and other sites; the last entry
  /// is kSenderIndex. Excludes the planned parent, and is empty for the stripe's root.
  std::vector<MemberIndex> get_backup_parents(StripeIndex stripe, MemberIndex member) const;
};

/// Immutable, and shared by all simulated nodes.
struct Topology {
  Roster roster;
  Plan plan;
};

std::shared_ptr<const Topology> build_topology(Roster roster, const PlanParameters& parameters);

}  // namespace treecast
