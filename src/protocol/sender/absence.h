#pragma once

#include "protocol/sender/sender_policy.h"
#include "protocol/sender/sender_status.h"

namespace treecast {

/// Returns the fault of a silent member at `address`. `detail` applies unless the cause of the silence is known.
inline Fault build_absence_fault(const SenderPolicy& policy, MemberIndex member, const MemberRecord& record,
                                 const Address& address, std::string detail) {
  if (const std::optional<std::string> release = policy.find_incompatible_release(address)) {
    return {member, EjectionReason::kWrongVersion,
            "runs treecast " + *release + ", whose wire version differs from the sender's"};
  }
  return {member, record.was_seen() ? EjectionReason::kUnreachable : EjectionReason::kNeverSeen, std::move(detail)};
}

}  // namespace treecast
