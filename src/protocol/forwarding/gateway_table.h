#pragma once

#include <unordered_map>

#include "base/address_hash.h"
#include "protocol/transport.h"

namespace treecast {

/// The gateways between two nodes, in order. Empty for the direct path.
using GatewayPath = std::vector<Address>;

/// Knows from a node's rosters which sites have gateways, and in which site each address is. Where rosters disagree,
/// the highest generation holds. While no site has gateways, it stores no address.
class GatewayTable {
 public:
  void add_roster(const RosterView& view);

  bool has_gateways() const { return has_gateways_; }
  /// True for a member or the sender of a roster that was added while a site had gateways.
  bool contains(const Address& address) const { return locations_.contains(address); }
  /// True if this node is no member, and `address` is a gateway of the site in which it is assumed to be.
  bool is_assumed_gateway(const Address& address) const;
  /// The alternatives, ordered so that neighbours share few gateways. Empty if `destination` needs no gateway, or is
  /// unknown. With `may_be_outside`, a node that is no member adds the paths that it would have outside its site.
  std::vector<GatewayPath> list_paths(const Address& destination, bool may_be_outside = false) const;

 private:
  struct Site {
    uint64_t generation = 0;
    std::vector<Address> gateways;
  };

  struct Location {
    uint64_t generation = 0;
    const Site* site = nullptr;
    bool is_member = false;  ///< The site of any other node may have been inferred from its address.
  };

  std::map<std::string, Site> sites_;
  std::unordered_map<Address, Location, AddressHash> locations_;
  Location own_location_;
  Address own_address_;  ///< Of a member.
  bool has_gateways_ = false;
};

}  // namespace treecast
