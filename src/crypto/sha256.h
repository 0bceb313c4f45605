#pragma once

#include <memory>

#include "base/bytes.h"

struct evp_md_ctx_st;

namespace treecast {

Digest compute_sha256(ByteView data);

/// The limit of IPsec-MB's job interface.
constexpr size_t kMaxMultiBufferInputSize = 65'534;

/// Returns the digest of each input. On amd64, inputs of up to kMaxMultiBufferInputSize bytes are hashed in parallel
/// SIMD lanes, which is fastest with 32 or more of them; larger inputs are hashed one by one. Thread-safe.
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
