#pragma once

#include <functional>

#include "base/host_port.h"
#include "topology/roster.h"

namespace treecast {

/// Throws like resolve_host_port(). Called from several threads at once, and never for a numeric address.
using AddressResolver = std::function<Address(const HostPort&)>;

/// Sets the IP address of rows[i] to that of hosts[i].
///
/// A fault of the name service affects only the rows concerned. A row gets an address_error and no address if its host
/// name does not resolve, resolves to the address of another host in the roster, or to another IP version.
/// Throws UsageError if numeric addresses differ in their IP version, or if no row has an address. The latter
/// is an Error if the name service failed for any host.
void resolve_roster_hosts(std::vector<RosterRow>& rows, const std::vector<std::string>& hosts,
                          const AddressResolver& resolver);

}  // namespace treecast
