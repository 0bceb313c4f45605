#include "runtime/receiver/receiver_keys.h"

#include "protocol/follow/follow_service.h"
#include "runtime/input_file.h"

namespace treecast {
namespace {

ReceiverKeys parse_member_keys(std::string_view text, bool has_host_key) {
  ReceiverKeys keys{parse_receiver_keys(text), {.admitted_keys = parse_follower_admissions(text)}};
  for (const ReceiverKey& key : keys.ring) {
    const FollowerKey derived = derive_follower_key(key);
    keys.follower_access.secrets.push_back(derived.sender.cluster_key);
    // A host that was shut out of a roster with host keys still has receiver.key.
    if (!has_host_key) keys.follower_access.admitted_keys.push_back({Signer(derived.seed).get_public_key()});
  }
  return keys;
}

ReceiverKeys parse_keys_of_follower(std::string_view text) {
  ReceiverKeys keys;
  for (const FollowerKey& key : parse_follower_keys(text)) {
    const auto identity = std::make_shared<const Identity>(Signer(key.seed));
    keys.ring.push_back(key.sender);
    keys.follower_access.secrets.push_back(key.sender.cluster_key);
    keys.follower_access.admitted_keys.push_back({identity->get_public_key()});
    keys.follow_services.push_back(get_follow_service({key.sender.cluster_key}, identity));
  }
  return keys;
}

}  // namespace

ReceiverKeys load_receiver_keys(const ReceiverOptions& options) {
  return parse_key_file(options.key_file, [&](std::string_view text) {
    return options.followed_addresses.empty() ? parse_member_keys(text, !options.identity_file.empty())
                                              : parse_keys_of_follower(text);
  });
}

}  // namespace treecast
