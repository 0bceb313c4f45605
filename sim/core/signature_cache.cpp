// All simulated receivers verify the same signatures. The linker routes the simulator's calls of
// crypto_sign_verify_detached here, so that each distinct key, signature and message is verified once. See
// journal/fault-finder.md.

#include <sodium.h>

#include <map>

#include "base/bytes.h"

namespace treecast::sim {

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): --wrap prescribes the names.
extern "C" decltype(crypto_sign_verify_detached) __real_crypto_sign_verify_detached;

extern "C" int __wrap_crypto_sign_verify_detached(const uint8_t* signature, const uint8_t* message,
                                                  unsigned long long message_size, const uint8_t* public_key) {
  Bytes input(public_key, public_key + crypto_sign_PUBLICKEYBYTES);
  input.insert(input.end(), signature, signature + crypto_sign_BYTES);
  input.insert(input.end(), message, message + message_size);

  thread_local std::map<Bytes, int> results;
  const auto [entry, is_new] = results.try_emplace(std::move(input));
  if (is_new) entry->second = __real_crypto_sign_verify_detached(signature, message, message_size, public_key);
  return entry->second;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace treecast::sim
