#include "crypto/key_scope.h"
#include "../harness.h"
#include "crypto/keys.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() { return convert_to_seeds({"team-a-*", "grch3?", "v[!0-9]*.x"}); }

void check_input(ByteView input) {
  const std::string pattern(as_text(input));
  KeyScope scope;
  ignore_usage_error([&] { scope = parse_key_scope({pattern}); });
  if (!scope.is_limited()) return;
  const ReceiverKey key{.scope = scope};
  TREECAST_CHECK(parse_receiver_keys(format_receiver_key(key)) == std::vector{key});
  if (pattern.find_first_of("*?[") != std::string::npos) return;
  TREECAST_CHECK(scope.contains(pattern) && !scope.contains(pattern + "x"));
}

}  // namespace treecast::fuzz
