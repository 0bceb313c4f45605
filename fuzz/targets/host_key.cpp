#include "../harness.h"
#include "crypto/host_key_file.h"
#include "crypto/identity.h"
#include "wire/group_key.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() {
  std::vector<Bytes> seeds = convert_to_seeds({format_host_key({1})});
  seeds.push_back(encode_tagged(Signed<GroupKey>::create({1, 2, {3}}, Signer(SigningSeed{}))));
  return seeds;
}

/// The input is a host key file, a sealed box, and the plaintext of a GroupKeyGrant.
void check_input(ByteView input) {
  std::optional<SigningSeed> seed;
  ignore_usage_error([&] { seed = parse_host_key(as_text(input)); });
  if (seed) TREECAST_CHECK(parse_host_key(format_host_key(*seed)) == *seed);
  static const Identity kIdentity{Signer(SigningSeed{})};
  TREECAST_CHECK(!kIdentity.open_box(input));
  if (const auto key = decode_tagged<Signed<GroupKey>>(input))
    TREECAST_CHECK(decode_tagged<Signed<GroupKey>>(encode_tagged(*key)).value().value.key == key->value.key);
}

}  // namespace treecast::fuzz
