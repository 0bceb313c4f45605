#include "base/non_temporal_copy.h"

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include <algorithm>

namespace treecast {

void copy_non_temporal(ByteView input, uint8_t* output) {
#ifdef __x86_64__
  constexpr size_t kCacheLineSize = 64;
  if (input.size() >= 4 * kKiB) {
    const size_t begin = -reinterpret_cast<uintptr_t>(output) % kCacheLineSize;
    const size_t end = input.size() - (input.size() - begin) % kCacheLineSize;
    std::copy_n(input.data(), begin, output);
    for (size_t offset = begin; offset < end; offset += kCacheLineSize) {
      // The hardware prefetcher stops at a page boundary.
      __builtin_prefetch(input.data() + std::min(offset + 4 * kKiB, end));
      const auto* const source = reinterpret_cast<const __m128i*>(input.data() + offset);
      auto* const destination = reinterpret_cast<__m128i*>(output + offset);
#pragma GCC unroll 4
      for (size_t index = 0; index < kCacheLineSize / sizeof(__m128i); ++index) {
        _mm_stream_si128(destination + index, _mm_loadu_si128(source + index));
      }
    }
    _mm_sfence();  // Locks do not order these stores.
    input = input.subspan(end);
    output += end;
  }
#endif
  std::copy_n(input.data(), input.size(), output);
}

}  // namespace treecast
