#include "base/units.h"
#include "../harness.h"
#include "base/host_port.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() {
  return convert_to_seeds({"1.5gbit", "40 GB", "64KiB", "250ms", "0.1%", "[::1]:7400", "host:80"});
}

void check_input(ByteView input) {
  const std::string_view text = as_text(input);
  ignore_usage_error([&] { TREECAST_CHECK(parse_rate(text) <= kUnlimitedRate); });
  ignore_usage_error([&] { TREECAST_CHECK(!format_size(parse_size(text)).empty()); });
  ignore_usage_error([&] { TREECAST_CHECK(parse_duration(text) >= Duration::zero()); });
  ignore_usage_error([&] { TREECAST_CHECK(parse_percentage(text) >= 0 && parse_percentage(text) <= 1); });
  ignore_usage_error([&] { TREECAST_CHECK(!split_host_port(text).host.empty()); });
}

}  // namespace treecast::fuzz
