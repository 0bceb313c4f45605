#include "storage/log/trailer.h"
#include "../harness.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() { return {encode(Trailer{.file_digests = std::vector<Digest>(2)})}; }

void check_input(ByteView input) {
  if (const auto trailer = decode<Trailer>(input)) TREECAST_CHECK(decode<Trailer>(encode(*trailer)) == trailer);
}

}  // namespace treecast::fuzz
