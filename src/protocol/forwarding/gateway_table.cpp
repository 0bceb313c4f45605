#include "protocol/forwarding/gateway_table.h"

#include <algorithm>

namespace treecast {
namespace {

bool contains_address(const std::vector<Address>& addresses, const Address& address) {
  return std::ranges::find(addresses, address) != addresses.end();
}

/// Appends each combination of one gateway of `near` and one of `far`. An empty list adds no hop.
void append_paths(std::span<const Address> near, std::span<const Address> far, std::vector<GatewayPath>& paths) {
  for (size_t shift = 0; shift < std::max<size_t>(far.size(), 1); ++shift) {
    for (size_t index = 0; index < std::max<size_t>(near.size(), 1); ++index) {
      GatewayPath& path = paths.emplace_back();
      if (!near.empty()) path.push_back(near[index]);
      if (!far.empty()) path.push_back(far[(index + shift) % far.size()]);
    }
  }
}

}  // namespace

void GatewayTable::add_roster(const RosterView& view) {
  const Roster& roster = view.roster;
  std::vector<const Site*> sites;
  for (uint32_t index = 0; index < roster.site_names.size(); ++index) {
    Site& site = sites_[roster.site_names[index]];
    if (view.generation >= site.generation) site = {view.generation, roster.list_gateway_addresses(index)};
    sites.push_back(&site);
  }
  if (view.self && view.generation >= own_location_.generation) {
    const bool is_member = *view.self != kSenderIndex;
    own_location_ = {view.generation, sites[is_member ? roster.members[*view.self].site : view.sender_site], is_member};
    own_address_ = is_member ? roster.members[*view.self].address : Address{};
  }
  has_gateways_ = std::ranges::any_of(sites_, [](const auto& entry) { return !entry.second.gateways.empty(); });
  if (!has_gateways_) return locations_.clear();

  const auto add_location = [&](const Address& address, uint32_t site, bool is_member) {
    if (address.port == 0) return;
    Location& location = locations_[address];
    if (view.generation >= location.generation) location = {view.generation, sites[site], is_member};
  };
  for (const Member& member : roster.members) add_location(member.address, member.site, true);
  add_location(view.sender_address, view.sender_site, false);
}

bool GatewayTable::is_assumed_gateway(const Address& address) const {
  return own_location_.site && !own_location_.is_member && contains_address(own_location_.site->gateways, address);
}

std::vector<GatewayPath> GatewayTable::list_paths(const Address& destination, bool may_be_outside) const {
  const auto entry = locations_.find(destination);
  if (entry == locations_.end() || own_location_.site == nullptr) return {};
  const Location& location = entry->second;
  const auto list_hops = [](const Site& site, const Address& address) {
    return contains_address(site.gateways, address) ? std::span<const Address>() : std::span(site.gateways);
  };
  const std::span<const Address> near = list_hops(*own_location_.site, own_address_);
  const std::span<const Address> far = list_hops(*location.site, destination);
  std::vector<GatewayPath> paths;
  if (location.site != own_location_.site) {
    if (!near.empty() || !far.empty()) append_paths(near, far, paths);
    if (may_be_outside && !near.empty() && !own_location_.is_member) append_paths({}, far, paths);
  } else if (!near.empty() && !far.empty() && !(location.is_member && own_location_.is_member)) {
    paths.emplace_back();
    append_paths({}, far, paths);
  }
  return paths;
}

}  // namespace treecast
