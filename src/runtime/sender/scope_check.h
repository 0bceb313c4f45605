#pragma once

// A sender's early errors for a name outside the scope of its key. Receivers do not rely on them.

#include "runtime/sender/member_exchange.h"

namespace treecast {

/// Throws UsageError if the sender's own key file excludes `name`. Sets configuration.earlier_keys.
void apply_key_scopes(SendConfiguration& configuration, const std::string& name);
/// Throws UsageError if the members' key files exclude `name`. Takes one round trip, or a short timeout.
void check_scope_at_members(MemberExchange& exchange, const SendConfiguration& configuration, const std::string& name);

}  // namespace treecast
