#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <initializer_list>
#include <random>

#include "base/bytes.h"
#include "base/time.h"

namespace treecast::sim {

/// Seeded random values. Avoids the standard distributions, whose results differ between standard libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  /// Uniform in [min, max].
  uint64_t draw_integer(uint64_t min, uint64_t max) { return min + engine_() % (max - min + 1); }
  /// Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool draw_boolean(double probability) { return draw_fraction() < probability; }
  /// Log-uniform in [min, max). Requires min > 0.
  double draw_log_uniform(double min, double max) { return min * std::pow(max / min, draw_fraction()); }
  Duration draw_duration(Duration min, Duration max) {
    return from_seconds(draw_log_uniform(to_seconds(min), to_seconds(max)));
  }
  Bytes draw_bytes(size_t size) {
    Bytes bytes(size);
    std::generate(bytes.begin(), bytes.end(), std::ref(engine_));
    return bytes;
  }
  template <typename T>
  T draw_element(std::initializer_list<T> values) {
    return values.begin()[draw_integer(0, values.size() - 1)];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace treecast::sim
