#include "../harness.h"
#include "crypto/follower_key.h"
#include "wire/capabilities.h"
#include "wire/follow_messages.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() {
  std::vector<Bytes> seeds = convert_to_seeds({format_follower_key({{.scope = {{"a-*"}}}}),
                                               format_receiver_key({}) + format_follower_admission({{1}, {{"b?"}}})});
  const FollowerNeed need{1, 2, 3, 4};
  const Address address = Address::from_ipv4(1, 2);
  seeds.push_back(
      encode_tagged(FollowRequest{.name = "name", .need = need, .state = {{1}, 2}, .peer_address = address}));
  seeds.push_back(encode_tagged(
      FollowStatus{.members = {address}, .peers = {address}, .log = FollowedLogStatus{need, true, 1, 2, {3}}}));
  seeds.push_back(encode_tagged(HandshakePayload{.follower_key = PublicKey{1}}));
  return seeds;
}

/// The input is a key file, and each record of a follower's connection.
void check_input(ByteView input) {
  std::vector<FollowerKey> keys;
  ignore_usage_error([&] { keys = parse_follower_keys(as_text(input)); });
  for (const FollowerKey& key : keys) TREECAST_CHECK(parse_follower_keys(format_follower_key(key)) == std::vector{key});
  std::vector<ScopedKey> admissions;
  ignore_usage_error([&] { admissions = parse_follower_admissions(as_text(input)); });
  for (const ScopedKey& admission : admissions) {
    const ScopedKey parsed = parse_follower_admissions(format_follower_admission(admission)).at(0);
    TREECAST_CHECK(parsed.public_key == admission.public_key && parsed.scope == admission.scope);
  }
  check_round_trip<FollowRequest>(input);
  check_round_trip<FollowStatus>(input);
  check_round_trip<HandshakePayload>(input);
}

}  // namespace treecast::fuzz
