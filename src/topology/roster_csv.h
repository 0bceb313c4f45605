#pragma once

#include <string_view>

#include "topology/roster_resolver.h"

namespace treecast {

/// Parses UTF-8 CSV with the columns `name` and `address`, and optionally `site`, `rack`, `role` and `public_key`, in
/// any order and case. The delimiter is a comma, semicolon, tab or vertical bar. Other columns, empty rows and rows
/// above the header are ignored. Throws UsageError with the line number and the cause; the caller adds the path.
Roster parse_roster_csv(std::string_view text, const AddressResolver& resolver = resolve_host_port);

}  // namespace treecast
