#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace treecast {

/// Returns `initial`, doubled `failure_count` times, and at most `limit`.
constexpr Duration compute_backoff(Duration initial, Duration limit, uint32_t failure_count) {
  for (; failure_count > 0 && initial < limit; --failure_count) initial *= 2;
  return std::min(initial, limit);
}

}  // namespace treecast
