#include <fmt/format.h>

#include "../harness.h"
#include "wire/capabilities.h"
#include "wire/release.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() { return convert_to_seeds({"0.6.1", "reuse_map, reuse_map"}); }

void check_input(ByteView input) {
  const std::string_view text = as_text(input);
  TREECAST_CHECK(are_adjacent_releases(text, text));
  TREECAST_CHECK(are_adjacent_releases(text, "0.5.0") == are_adjacent_releases("0.5.0", text));
  CapabilitySet capabilities;
  ignore_usage_error([&] { capabilities = parse_capabilities(text); });
  TREECAST_CHECK(parse_capabilities(fmt::to_string(fmt::join(list_capability_names(capabilities), ","))) ==
                 capabilities);
  check_round_trip<HandshakePayload>(input);
}

}  // namespace treecast::fuzz
