#pragma once

#include "base/bytes.h"

namespace treecast {

using MacKey = std::array<uint8_t, 16>;
using Mac = std::array<uint8_t, 16>;

/// SipHash-2-4 with a 128-bit result.
Mac compute_mac(const MacKey& key, const Digest& statement);
/// Combines the MACs of distinct keys by exclusive-or (Katz and Lindell, "Aggregate Message Authentication Codes").
void add_to_aggregate(Mac& aggregate, const Mac& added);
/// Takes constant time.
bool are_macs_equal(const Mac& first, const Mac& second);

}  // namespace treecast
