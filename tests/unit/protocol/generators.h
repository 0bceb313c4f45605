#pragma once

#include <rapidcheck.h>

namespace treecast {

/// Draws from all of [begin, end), whatever the property's size parameter is.
inline uint32_t generate_integer(uint32_t begin, uint32_t end) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(begin, end));
}

}  // namespace treecast
