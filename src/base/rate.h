#pragma once

#include <compare>
#include <cstdint>

#include "base/time.h"

namespace treecast {

/// A data rate.
struct Rate {
  uint64_t bits_per_second = 0;

  static constexpr Rate from_mbit(double mbit_per_second) { return {static_cast<uint64_t>(mbit_per_second * 1e6)}; }
  /// Requires interval > 0.
  static constexpr Rate from_bytes(uint64_t byte_count, Duration interval) {
    return {static_cast<uint64_t>(static_cast<double>(byte_count) * 8 / to_seconds(interval))};
  }

  constexpr double to_mbit() const { return static_cast<double>(bits_per_second) / 1e6; }
  constexpr bool is_zero() const { return bits_per_second == 0; }
  constexpr uint64_t get_byte_count(Duration interval) const {
    return static_cast<uint64_t>(static_cast<double>(bits_per_second) / 8 * to_seconds(interval));
  }
  /// Requires a nonzero rate.
  constexpr Duration get_transmission_time(uint64_t byte_count) const {
    return from_seconds(static_cast<double>(byte_count) * 8 / static_cast<double>(bits_per_second));
  }

  /// Requires factor >= 0.
  constexpr Rate operator*(double factor) const {
    return {static_cast<uint64_t>(static_cast<double>(bits_per_second) * factor)};
  }
  constexpr double operator/(Rate other) const {
    return static_cast<double>(bits_per_second) / static_cast<double>(other.bits_per_second);
  }
  constexpr Rate operator+(Rate other) const { return {bits_per_second + other.bits_per_second}; }
  /// Saturates at zero.
  constexpr Rate operator-(Rate other) const {
    return {bits_per_second > other.bits_per_second ? bits_per_second - other.bits_per_second : 0};
  }
  constexpr auto operator<=>(const Rate&) const = default;

  void visit_fields(auto& visit) { visit(bits_per_second); }
};

/// Above any real link: 10 Tbit/s.
constexpr Rate kUnlimitedRate{10'000'000'000'000};

}  // namespace treecast
