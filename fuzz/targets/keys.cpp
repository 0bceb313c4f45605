#include "crypto/keys.h"
#include "../harness.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() {
  return convert_to_seeds({"# comment\n" + format_sender_key({}), format_receiver_key({}),
                           format_sender_key({.scope = {{"a-*"}}}),
                           format_receiver_key({.scope = {{"a?", "b[!0-9]"}}})});
}

void check_input(ByteView input) {
  const auto check_keys = [&](auto parse_keys, auto format_key) {
    decltype(parse_keys("")) keys;
    ignore_usage_error([&] { keys = parse_keys(as_text(input)); });
    for (const auto& key : keys) TREECAST_CHECK(parse_keys(format_key(key)) == std::vector{key});
  };
  check_keys(parse_sender_keys, format_sender_key);
  check_keys(parse_receiver_keys, format_receiver_key);
}

}  // namespace treecast::fuzz
