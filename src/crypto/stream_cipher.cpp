#include "crypto/stream_cipher.h"

#include <sodium.h>

#include <algorithm>

namespace treecast {

void apply_stream_cipher(const StreamCipherKey& key, uint64_t offset, MutableByteView bytes) {
  constexpr size_t kBlockSize = 64;
  constexpr std::array<uint8_t, crypto_stream_chacha20_NONCEBYTES> kNonce{};
  Bytes blocks(offset % kBlockSize + bytes.size());
  const MutableByteView copy = MutableByteView(blocks).last(bytes.size());
  std::ranges::copy(bytes, copy.begin());
  crypto_stream_chacha20_xor_ic(blocks.data(), blocks.data(), blocks.size(), kNonce.data(), offset / kBlockSize,
                                key.data());
  std::ranges::copy(copy, bytes.begin());
}

}  // namespace treecast
