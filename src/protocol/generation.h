#pragma once

#include <cstdint>

namespace treecast {

/// A run's generation is its start time in microseconds, plus a multiple of this period if the clock is behind an
/// earlier generation. The remainders therefore order concurrent runs, however often either has been raised.
constexpr uint64_t kGenerationPeriod = 3'600'000'000;
/// A year. The generation of another key counts up to this far ahead, so that a stolen key cannot exhaust the range.
constexpr uint64_t kMaxForeignGenerationLead = kGenerationPeriod * 24 * 365;

/// Adds to `generation` the fewest periods with which it exceeds `held_generation`.
constexpr uint64_t raise_generation(uint64_t generation, uint64_t held_generation) {
  if (generation > held_generation) return generation;
  return generation + ((held_generation - generation) / kGenerationPeriod + 1) * kGenerationPeriod;
}

}  // namespace treecast
