#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace treecast {

/// Starts to load one packet's worth of `memory` into the CPU's cache. A packet usually follows the previous one in the
/// log, so its cache misses can overlap with the work of the cipher. GCC deletes calls to this function unless
/// they are inlined, because it has no side effects.
[[gnu::always_inline]] inline void prefetch_next_packet(ByteView memory) {
  constexpr size_t kCacheLineSize = 64;
  constexpr size_t kPrefetchSize = 1536;
  for (size_t index = 0; index < std::min(memory.size(), kPrefetchSize); index += kCacheLineSize) {
    __builtin_prefetch(&memory[index]);
  }
}

}  // namespace treecast
