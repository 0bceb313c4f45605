#include "storage/source/chunker.h"

#include <algorithm>
#include <limits>
#include <random>

namespace treecast {
namespace {

constexpr size_t kWindowSize = 64;

/// The C++ standard fixes the output of mt19937_64, so every build has the same table.
std::array<uint64_t, 256> generate_gear_table() {
  std::array<uint64_t, 256> table{};
  std::generate(table.begin(), table.end(), std::mt19937_64());
  return table;
}

}  // namespace

size_t find_chunk_size(ByteView data, size_t average_size) {
  static const std::array<uint64_t, 256> gear_table = generate_gear_table();
  const size_t min_size = average_size / 2;
  const size_t max_size = compute_max_chunk_size(average_size);
  if (data.size() <= min_size) return 0;
  const uint64_t threshold = std::numeric_limits<uint64_t>::max() / (average_size - min_size);
  const size_t end = std::min(data.size(), max_size);

  uint64_t hash = 0;
  for (size_t index = min_size - std::min(min_size, kWindowSize); index < min_size; ++index) {
    hash = 2 * hash + gear_table[data[index]];
  }
#pragma GCC unroll 8
  for (size_t index = min_size; index < end; ++index) {
    hash = 2 * hash + gear_table[data[index]];
    if (hash < threshold) return index + 1;
  }
  return end == max_size ? max_size : 0;
}

}  // namespace treecast
