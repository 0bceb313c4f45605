#pragma once

#include "base/bytes.h"

namespace treecast {

using StreamCipherKey = std::array<uint8_t, 32>;

/// Encrypts or decrypts `bytes`, which start at `offset` of an object, with ChaCha20. A key must serve only one object.
/// Detects no modification.
void apply_stream_cipher(const StreamCipherKey& key, uint64_t offset, MutableByteView bytes);

}  // namespace treecast
