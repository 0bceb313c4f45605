#pragma once

#include <rapidcheck.h>

#include "fleet.h"

namespace treecast {

/// Selects a member's host, rack or site.
using ScopeField = uint32_t Member::*;
constexpr std::array<ScopeField, 3> kScopeFields{&Member::host, &Member::rack, &Member::site};

inline uint32_t generate_index(size_t count) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint32_t>(0, count));
}

inline Roster generate_roster() {
  using rc::gen::element;
  return build_roster(generate_rows({.site_count = 1 + generate_index(5),
                                     .racks_per_site = {1, *element(1U, 3U, 14U)},
                                     .hosts_per_rack = {1, *element(1U, 3U, 30U)},
                                     .members_per_host = {1, *element(1U, 1U, 5U)},
                                     .seed = generate_index(1'000'000)}));
}

inline PlanParameters generate_parameters(const Roster& roster) {
  return {.stripe_count = *rc::gen::element(1U, 2U, 3U, 8U, 8U, kMaxStripeCount),
          .max_children = *rc::gen::element(0U, 0U, 1U, 2U, 5U, 32U, UINT32_MAX),
          .sender_site = generate_index(roster.site_names.size()),
          .chain_sites = *rc::gen::arbitrary<bool>()};
}

inline bool is_in_same_scope(const Roster& roster, ScopeField field, MemberIndex member, MemberIndex other) {
  return other != kSenderIndex && roster.members[member].*field == roster.members[other].*field;
}

}  // namespace treecast
