#include "topology/roster_csv.h"
#include "../harness.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() {
  return convert_to_seeds({"name,address\na,10.0.0.1:7400\nb,host\n",
                           "name,address,public_key\na,host," + std::string(64, 'e') + "\nb,host:2,\n",
                           "Title\r\nRack;Name;Site;Address\r\n1;\"a \"\"b\"\"\";x;[::1]:9\r\n"});
}

void check_input(ByteView input) {
  const auto resolve_to_loopback = [](const HostPort& host) { return Address::from_ipv4(0x7f000001, host.port); };
  ignore_usage_error([&] {
    const Bytes encoded = encode_roster(parse_roster_csv(as_text(input), resolve_to_loopback));
    TREECAST_CHECK(encode_roster(decode_roster(encoded).value()) == encoded);
  });
}

}  // namespace treecast::fuzz
