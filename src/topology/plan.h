#pragma once

#include <memory>
#include <span>
#include <vector>

#include "topology/roster.h"
#include "topology/scope_tree.h"

namespace treecast {

using StripeIndex = uint32_t;
constexpr uint32_t kMaxStripeCount = 32;

struct PlanParameters {
  uint32_t stripe_count = 8;
  uint32_t max_children = 0;  ///< Per head and stripe. 0 selects stripe_count, or 2 for a single stripe.
  uint32_t sender_site = 0;   ///< The site that holds the root of every stripe.
  /// Lets remote sites relay to each other. With three or more sites, this lowers the busiest host's load from at least
  /// stripe_count + 1 children to stripe_count. It adds a second WAN hop, so senders select it only if they
  /// have no group, where heads' uploads limit the rate. See journal/tree-planner.md.
  bool chain_sites = false;

  bool operator==(const PlanParameters&) const = default;
  void visit_fields(auto& visit) { visit(stripe_count, max_children, sender_site, chain_sites); }
};

/// The indexes of a member's site, rack and host among those of the whole fleet, in one stripe's order.
struct OrderPosition {
  uint32_t site_index = 0;
  uint32_t rack_index = 0;
  uint32_t host_index = 0;
};

/// One acknowledgment tree per stripe: a pure function of the roster and the parameters.
///
/// Each stripe enters each site, rack and host once. With the default max_children and at least two stripes, no host
/// has more than stripe_count children on other hosts, summed over the stripes. The exception is a sender's site that
/// feeds several remote sites: its hosts share stripe_count more children for each remote site after the first.
/// A site that has gateways receives and passes on each stripe at one of them, whatever load that gives them.
class Plan {
 public:
  /// Throws UsageError if stripe_count or sender_site is out of range.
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
  /// True if `first` is before `second` in the stripe's order, and so may be its parent.
  bool precedes(StripeIndex stripe, MemberIndex first, MemberIndex second) const;
  OrderPosition compute_position(StripeIndex stripe, MemberIndex member) const;

 private:
  /// The children of member i are children[offsets[i] .. offsets[i + 1]). The sender follows the last member.
  struct ChildIndex {
    explicit ChildIndex(const std::vector<MemberIndex>& parents);

    std::vector<uint32_t> offsets;
    std::vector<MemberIndex> children;
  };

  ScopeTree scopes_;
  std::vector<StripeTree> trees_;
  std::vector<ChildIndex> child_indexes_;
};

/// Immutable, and shared by all simulated nodes.
struct Topology {
  Roster roster;
  Plan plan;
  PlanParameters parameters;
  Bytes encoded_roster;
};

std::shared_ptr<const Topology> build_topology(Roster roster, const PlanParameters& parameters);
/// Returns nullptr if the roster is malformed or the parameters are invalid for it.
std::shared_ptr<const Topology> decode_topology(Bytes encoded_roster, const PlanParameters& parameters);

}  // namespace treecast
