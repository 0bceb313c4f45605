#include "topology/member_selector.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include "treecast/error.h"

namespace treecast {
namespace {

bool matches_selector(const Roster& roster, const Member& member, const std::string& selector) {
  const std::string& site = roster.site_names[member.site];
  const std::string rack = site + "/" + roster.rack_names[member.rack];
  for (const std::string& attribute : {"name=" + member.name, "site=" + site, "rack=" + rack}) {
    const bool has_same_key = selector.starts_with(attribute.substr(0, attribute.find('=') + 1));
    if (has_same_key) return fnmatch(selector.c_str(), attribute.c_str(), 0) == 0;
  }
  return false;
}

}  // namespace

RangeSet select_members(const Roster& roster, const std::vector<std::string>& selectors) {
  RangeSet selected;
  for (const std::string& selector : selectors) {
    RangeSet matches;
    for (MemberIndex index = 0; index < roster.members.size(); ++index) {
      if (matches_selector(roster, roster.members[index], selector)) matches.insert_value(index);
    }
    if (matches.empty()) {
      throw UsageError(fmt::format(
          "--only {:?} matches no member of the roster; a selector is site=GLOB, rack=SITE/GLOB or name=GLOB",
          selector));
    }
    selected.insert_all(matches);
  }
  return selected;
}

std::shared_ptr<const Topology> restrict_topology(const Topology& topology, const RangeSet& members) {
  const Roster& roster = topology.roster;
  const std::vector<RosterRow> all_rows = roster.list_rows();
  std::vector<RosterRow> rows;
  for (MemberIndex index = 0; index < all_rows.size(); ++index) {
    if (!members.contains_value(index)) continue;
    RosterRow& row = rows.emplace_back(all_rows[index]);
    for (const MemberIndex gateway : roster.get_gateways(roster.members[index].site)) {
      if (!members.contains_value(gateway) && roster.members[gateway].has_address())
        row.omitted_gateways.push_back(roster.members[gateway].address);
    }
  }
  Roster subset = build_roster(std::move(rows));
  PlanParameters parameters = topology.parameters;
  const auto site = std::ranges::find(subset.site_names, roster.site_names[parameters.sender_site]);
  parameters.sender_site = site == subset.site_names.end() ? 0 : site - subset.site_names.begin();
  return build_topology(std::move(subset), parameters);
}

}  // namespace treecast
