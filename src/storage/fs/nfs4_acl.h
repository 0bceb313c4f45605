#pragma once

#include <optional>

#include "base/bytes.h"

namespace treecast {

/// Returns the mode bits that the NFSv4 ACL `encoded` (RFC 7530, section 6.2.1, in XDR) leaves to every member of the
/// group and to every other user, or nullopt if it is malformed. A server derives the mode from the entries for OWNER@,
/// GROUP@ and EVERYONE@ alone, so the mode does not show what an entry denies to a named user or group.
std::optional<uint32_t> compute_nfs4_mode_mask(ByteView encoded);

}  // namespace treecast
