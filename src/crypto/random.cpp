#include "crypto/random.h"

#include <openssl/rand.h>

#include "base/check.h"

namespace treecast {

void fill_random(MutableByteView output) {
  TREECAST_CHECK(RAND_bytes_ex(nullptr, output.data(), output.size(), 0) == 1);
}

}  // namespace treecast
