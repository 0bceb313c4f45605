#pragma once

#include "base/codec.h"
#include "crypto/key_derivation.h"
#include "crypto/stream_cipher.h"
#include "wire/object_messages.h"

namespace treecast {

/// Returns ObjectQuery::cookie for a supplier's `cookie`. For an encrypted object, only the holder of `key` can compute
/// it. Anyone else could query a range while it holds known bytes, such as a file's hole, and so learn its key stream.
inline uint64_t compute_query_proof(uint64_t cookie, const std::optional<StreamCipherKey>& key,
                                    const RangeSet& ranges) {
  if (!key) return cookie;
  Bytes info;
  Encoder{info}(std::string("treecast object query 1"), cookie, ranges);
  return load_little_endian<uint64_t>(derive_key(*key, info).data());
}

}  // namespace treecast
