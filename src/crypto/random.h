#pragma once

#include <type_traits>

#include "base/bytes.h"

namespace treecast {

/// Fills `output` with cryptographically secure random bytes. Thread-safe.
void fill_random(MutableByteView output);

/// Returns a random integer or byte array: generate_random<uint64_t>().
template <typename T>
T generate_random() {
  static_assert(std::has_unique_object_representations_v<T>);
  T value{};
  fill_random({reinterpret_cast<uint8_t*>(&value), sizeof value});
  return value;
}

}  // namespace treecast
