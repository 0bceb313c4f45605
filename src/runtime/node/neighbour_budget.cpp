#include "runtime/node/neighbour_budget.h"

#include <fmt/format.h>

#include <fstream>

#include "net/route_table.h"
#include "runtime/log.h"

namespace treecast {
namespace {

/// Only the initial network namespace can read the limit. Elsewhere, this returns the default of arp(7).
size_t read_table_limit(std::string_view family) {
  size_t limit = 0;
  std::ifstream(fmt::format("/proc/sys/net/{}/neigh/default/gc_thresh3", family)) >> limit;
  return limit > 0 ? limit : 1024;
}

}  // namespace

NeighbourBudget find_neighbour_budget(const Roster& roster) {
  const RouteTable routes;
  NeighbourBudget budget;
  std::set<Address> hosts;
  for (MemberIndex index = 0; index < roster.members.size(); ++index) {
    const Address host{roster.members[index].address.ip};
    if (routes.is_on_link(host) && hosts.insert(host).second) budget.members.insert_value(index);
  }
  if (hosts.empty()) return budget;
  const std::string_view family = hosts.begin()->is_ipv4() ? "ipv4" : "ipv6";
  const size_t limit = read_table_limit(family);
  budget.entry_count = limit - limit / 4;  // Other processes need entries too.
  if (hosts.size() > budget.entry_count) {
    write_log(
        LogSeverity::kWarning,
        fmt::format("{} hosts of the roster are on this host's subnets, but its neighbour table holds {} entries, "
                    "so reaching them all is slow; raise the limit with: sysctl -w net.{}.neigh.default.gc_thresh3={}",
                    hosts.size(), limit, family, 2 * hosts.size()));
  }
  return budget;
}

}  // namespace treecast
