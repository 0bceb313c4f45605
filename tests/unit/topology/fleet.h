#pragma once

// Synthetic rosters and plan statistics, shared by the tests and the planner benchmark.

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "topology/plan.h"

namespace treecast {

struct CountRange {
  uint32_t min = 1;
  uint32_t max = min;
};

struct FleetShape {
  uint32_t site_count = 1;
  CountRange racks_per_site;
  CountRange hosts_per_rack;
  CountRange members_per_host;
  uint32_t seed = 1;
};

inline std::vector<RosterRow> generate_rows(const FleetShape& shape) {
  std::mt19937 random(shape.seed);
  const auto draw_count = [&](CountRange range) { return range.min + random() % (range.max - range.min + 1); };
  std::vector<RosterRow> rows;
  uint32_t ip = 0x7f000001;
  for (uint32_t site = 0; site < shape.site_count; ++site) {
    for (auto rack = draw_count(shape.racks_per_site); rack > 0; --rack) {
      for (auto host = draw_count(shape.hosts_per_rack); host > 0; --host, ++ip) {
        for (auto port = static_cast<uint16_t>(draw_count(shape.members_per_host)); port > 0; --port) {
          rows.push_back({fmt::format("n{}", rows.size()), Address::from_ipv4(ip, port), fmt::format("s{}", site),
                          fmt::format("r{}", rack)});
        }
      }
    }
  }
  return rows;
}

/// The highest number of children on other hosts that any host has, summed over the stripes.
inline uint32_t get_max_host_load(const Roster& roster, const Plan& plan) {
  std::vector<uint32_t> loads(roster.members.back().host + 1);
  for (StripeIndex stripe = 0; stripe < plan.get_stripe_count(); ++stripe) {
    for (MemberIndex member = 0; member < roster.members.size(); ++member) {
      const uint32_t host = roster.members[member].host;
      for (const MemberIndex child : plan.get_children(stripe, member))
        loads[host] += roster.members[child].host != host;
    }
  }
  return *std::max_element(loads.begin(), loads.end());
}

inline uint32_t get_subtree_height(const Plan& plan, StripeIndex stripe, MemberIndex member) {
  uint32_t height = 0;
  for (const MemberIndex child : plan.get_children(stripe, member)) {
    height = std::max(height, 1 + get_subtree_height(plan, stripe, child));
  }
  return height;
}

/// The highest number of hops from the sender to a member.
inline uint32_t get_max_depth(const Plan& plan) {
  uint32_t depth = 0;
  for (StripeIndex stripe = 0; stripe < plan.get_stripe_count(); ++stripe) {
    depth = std::max(depth, get_subtree_height(plan, stripe, kSenderIndex));
  }
  return depth;
}

}  // namespace treecast
