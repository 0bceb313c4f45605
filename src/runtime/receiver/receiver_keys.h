#pragma once

#include "crypto/follower_key.h"
#include "protocol/follow/follower_server.h"
#include "treecast/receiver.h"

namespace treecast {

/// What the --key file of a member or a follower grants.
struct ReceiverKeys {
  std::vector<ReceiverKey> ring;  ///< A follower's has the follower secrets in place of the cluster keys.
  FollowerAccess follower_access;
  std::vector<Service> follow_services;  ///< Empty at a member.
};

/// Throws UsageError or Error.
ReceiverKeys load_receiver_keys(const ReceiverOptions& options);

}  // namespace treecast
