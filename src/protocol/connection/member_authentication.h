#pragma once

#include "crypto/handshake.h"
#include "protocol/connection/connection.h"

namespace treecast {

/// The initiator's last step of a complete `handshake`. Returns false if the connection must fail.
[[nodiscard]] inline bool prove_member(Handshake& handshake, const Service& service) {
  return !service.identity || handshake.mix_initiator_key(*service.identity);
}

/// The same for the responder, whose peer claims to be `member`. An impostor then derives other session secrets.
[[nodiscard]] inline bool require_member(Handshake& handshake, const Service& service, MemberIndex member) {
  if (!service.topology) return true;
  const Roster& roster = service.topology->roster;
  const std::optional<PublicKey> public_key = roster.find_public_key(member);
  return member < roster.members.size() && (!public_key || handshake.mix_initiator_key(*public_key));
}

}  // namespace treecast
