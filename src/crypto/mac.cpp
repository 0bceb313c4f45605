#include "crypto/mac.h"

#include <sodium.h>

namespace treecast {

static_assert(sizeof(MacKey) == crypto_shorthash_siphashx24_KEYBYTES &&
              sizeof(Mac) == crypto_shorthash_siphashx24_BYTES);

Mac compute_mac(const MacKey& key, const Digest& statement) {
  Mac mac{};
  crypto_shorthash_siphashx24(mac.data(), statement.data(), statement.size(), key.data());
  return mac;
}

void add_to_aggregate(Mac& aggregate, const Mac& added) {
  for (size_t index = 0; index < aggregate.size(); ++index) aggregate[index] ^= added[index];
}

bool are_macs_equal(const Mac& first, const Mac& second) { return crypto_verify_16(first.data(), second.data()) == 0; }

}  // namespace treecast
