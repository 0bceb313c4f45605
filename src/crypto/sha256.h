#pragma once

#include <memory>

#include "base/bytes.h"

struct evp_md_ctx_st;

namespace treecast {

Digest compute_sha256(ByteView data);

/// Returns the digest of each input. With 16 or more inputs of similar size, this is faster than hashing them one by
/// one, because several are hashed in parallel in SIMD lanes. Thread-safe.
std::vector<Digest> compute_sha256_batch(std::span<const ByteView> inputs);

/// Incremental SHA-256. Movable.
class Sha256 {
 public:
  Sha256();

  void update(ByteView data);
  /// Returns the digest and resets the state for a new message.
  Digest finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

}  // namespace treecast
