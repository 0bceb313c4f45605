#include "runtime/roster_files.h"

#include <fmt/format.h>

#include "runtime/input_file.h"
#include "topology/roster_csv.h"

namespace treecast {

SitesFile read_roster_files(const std::filesystem::path& roster_file, const std::filesystem::path& sites_file) {
  Roster roster =
      parse_input_file("--roster", roster_file, [](std::string_view text) { return parse_roster_csv(text); });
  if (sites_file.empty()) return parse_sites_file("", std::move(roster));
  return parse_input_file("--sites", sites_file,
                          [&](std::string_view text) { return parse_sites_file(text, std::move(roster)); });
}

std::optional<Route> find_roster_route(const Roster& roster) {
  std::optional<Route> selected;
  for (const Member& member : roster.members) {
    if (!member.has_address() || (selected && is_loopback_address(member.address))) continue;
    const std::optional<Route> route = find_route(member.address);
    if (!route) continue;
    selected = route;
    if (!is_loopback_address(member.address) && route->local_address.ip != member.address.ip) break;
  }
  return selected;
}

uint32_t resolve_own_site(const std::string& site_name, const Roster& roster, const Address& own_address) {
  if (site_name.empty()) return infer_sender_site(roster, own_address);
  const auto site = std::ranges::find(roster.site_names, site_name);
  if (site == roster.site_names.end()) {
    throw UsageError(fmt::format("--site '{}' is not in the roster, whose sites are '{}'", site_name,
                                 fmt::join(roster.site_names, "', '")));
  }
  return static_cast<uint32_t>(site - roster.site_names.begin());
}

}  // namespace treecast
