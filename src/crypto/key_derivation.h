#pragma once

#include "base/bytes.h"

namespace treecast {

/// Fills `output` by HKDF-SHA-256 (RFC 5869). Thread-safe.
void compute_hkdf(ByteView salt, ByteView secret, ByteView info, MutableByteView output);

/// HKDF-SHA-256 without a salt.
inline std::array<uint8_t, 32> derive_key(ByteView secret, ByteView info) {
  std::array<uint8_t, 32> key{};
  compute_hkdf({}, secret, info, key);
  return key;
}

}  // namespace treecast
