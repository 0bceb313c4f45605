#pragma once

#include <functional>
#include <string_view>

#include "base/host_port.h"
#include "topology/roster.h"

namespace treecast {

/// Resolves a host name or throws UsageError. Called from several threads at once, and never for a numeric address.
using AddressResolver = std::function<Address(const HostPort&)>;

/// Parses UTF-8 CSV with the columns `name` and `address`, and optionally `site` and `rack`, in any order and case.
/// The delimiter is a comma, semicolon, tab or vertical bar. Other columns, empty rows and rows above the header are
/// ignored. Throws UsageError with the line number and the cause; the caller adds the path.
Roster parse_roster_csv(std::string_view text, const AddressResolver& resolver = resolve_host_port);

}  // namespace treecast
