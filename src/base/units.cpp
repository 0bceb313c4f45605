#include "base/units.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cmath>
#include <span>
#include <vector>

#include "base/range_set.h"
#include "treecast/error.h"

namespace treecast {
namespace {

struct Unit {
  std::string_view suffix;
  double scale;
  bool is_used_for_output = true;
};

struct Quantity {
  std::string_view name;
  std::string_view example;
  std::span<const Unit> units;  ///< The output units are in ascending order.
  double max_value;
  bool is_integral = true;
};

constexpr Unit kRateUnits[] = {{"bit", 1}, {"kbit", 1e3}, {"mbit", 1e6}, {"gbit", 1e9}, {"tbit", 1e12}};
constexpr Unit kSizeUnits[] = {{"B", 1},
                               {"kB", 1e3},
                               {"MB", 1e6},
                               {"GB", 1e9},
                               {"TB", 1e12},
                               {"KiB", 0x1p10, false},
                               {"MiB", 0x1p20, false},
                               {"GiB", 0x1p30, false},
                               {"TiB", 0x1p40, false},
                               {"", 1, false}};
constexpr Unit kDurationUnits[] = {{"ns", 1},   {"us", 1e3},   {"ms", 1e6},   {"s", 1e9},
                                   {"m", 60e9}, {"h", 3600e9}, {"d", 86400e9}};
constexpr Unit kPercentageUnits[] = {{"%", 1}};

constexpr Quantity kRate{"rate", "400mbit", kRateUnits, kUnlimitedRate.bits_per_second};
// 10^15 is below 2^53, so every accepted byte count is exact as a double.
constexpr Quantity kSize{"size", "64MiB", kSizeUnits, 1e15};
constexpr Quantity kDuration{"duration", "30s", kDurationUnits, 3650 * 86400e9};
constexpr Quantity kPercentage{"percentage", "0.5%", kPercentageUnits, 100, false};

std::string format_quantity(double value, const Quantity& quantity) {
  Unit selected = quantity.units.front();
  for (const Unit& unit : quantity.units) {
    if (unit.is_used_for_output && std::abs(value) >= unit.scale) selected = unit;
  }
  return fmt::format("{}{}", std::round(value / selected.scale * 100) / 100, selected.suffix);
}

double scale_number(double number, const Unit& unit, std::string_view text, const Quantity& quantity) {
  const double value = quantity.is_integral ? std::round(number * unit.scale) : number * unit.scale;
  if (value > quantity.max_value) {
    throw UsageError(fmt::format("invalid {} '{}': the maximum is {}", quantity.name, text,
                                 format_quantity(quantity.max_value, quantity)));
  }
  if (value == 0 && number > 0) {
    throw UsageError(fmt::format("invalid {} '{}': the smallest nonzero value is {}", quantity.name, text,
                                 format_quantity(1, quantity)));
  }
  return value;
}

double parse_quantity(std::string_view text, const Quantity& quantity) {
  const std::string trimmed = boost::trim_copy(std::string(text));
  const char* const end = trimmed.data() + trimmed.size();
  double number = 0;
  const auto [number_end, error] = std::from_chars(trimmed.data(), end, number, std::chars_format::fixed);
  if (error == std::errc{} && std::isfinite(number) && !std::signbit(number)) {
    const std::string suffix = boost::trim_copy(std::string(number_end, end));
    if (number == 0 && suffix.empty()) return 0;
    for (const Unit& unit : quantity.units) {
      if (boost::iequals(suffix, unit.suffix)) return scale_number(number, unit, text, quantity);
    }
  }
  std::vector<std::string_view> suffixes;
  for (const Unit& unit : quantity.units) {
    if (!unit.suffix.empty()) suffixes.push_back(unit.suffix);
  }
  throw UsageError(fmt::format("invalid {} '{}': expected a non-negative number and a unit ({}), such as {}",
                               quantity.name, text, fmt::join(suffixes, ", "), quantity.example));
}

}  // namespace

Rate parse_rate(std::string_view text) { return {static_cast<uint64_t>(parse_quantity(text, kRate))}; }

uint64_t parse_size(std::string_view text) { return static_cast<uint64_t>(parse_quantity(text, kSize)); }

uint64_t parse_offset(std::string_view text) {
  uint64_t offset = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), offset);
  if (text.empty() || end != text.end()) return parse_size(text);
  if (error == std::errc{} && offset <= kMaxOffset) return offset;
  throw UsageError(fmt::format("invalid offset '{}': the maximum is {}", text, kMaxOffset));
}

Duration parse_duration(std::string_view text) {
  return Duration(static_cast<int64_t>(parse_quantity(text, kDuration)));
}

double parse_percentage(std::string_view text) { return parse_quantity(text, kPercentage) / 100; }

std::string format_rate(Rate rate) { return format_quantity(static_cast<double>(rate.bits_per_second), kRate); }

std::string format_size(uint64_t byte_count) { return format_quantity(static_cast<double>(byte_count), kSize); }

std::string format_duration(Duration duration) {
  return duration == 0s ? "0s" : format_quantity(static_cast<double>(duration.count()), kDuration);
}

std::string format_percentage(double fraction) { return format_quantity(fraction * 100, kPercentage); }

}  // namespace treecast
