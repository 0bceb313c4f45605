#pragma once

// If every roster row has a host key, the datagrams to the group are sealed under a key of their generation.

#include "crypto/keys.h"
#include "wire/announcement.h"

namespace treecast {

/// Secret: it travels only in a GroupKeyGrant.
struct GroupKey {
  static constexpr std::string_view kSignatureContext = "treecast group key 1";

  TransferId transfer_id = 0;
  uint64_t generation = 0;
  ClusterKey key{};

  void visit_fields(auto& visit) { visit(Fixed{transfer_id}, generation, key); }
};

/// Child to the parent of its reports. Needs no authentication, because only the origin can open the grant.
struct GroupKeyRequest {
  uint64_t generation = 0;

  void visit_fields(auto& visit) { visit(generation); }
};

struct GroupKeyGrant {
  Bytes box;  ///< A Signed<GroupKey>, sealed to the recipient's public key.

  void visit_fields(auto& visit) { visit(box); }
};

}  // namespace treecast
