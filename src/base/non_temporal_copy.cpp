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
    for (size_t index = begin; index < end; index += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(output + index),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(input.data() + index)));
    }
    _mm_sfence();  // Locks do not order these stores.
    input = input.subspan(end);
    output += end;
  }
#endif
  std::ranges::copy(input, output);
}

}  // namespace treecast
