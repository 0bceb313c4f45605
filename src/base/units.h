#pragma once

// Quantities as users write them: a non-negative decimal number and a case-insensitive unit.
// The parsers throw UsageError with the value and the accepted forms. A zero needs no unit.
// The formatters round to two decimal places, and the parsers accept their output.

#include <string>
#include <string_view>

#include "base/rate.h"
#include "base/time.h"

namespace treecast {

/// Units: bit, kbit, mbit, gbit, tbit (per second). At most kUnlimitedRate.
Rate parse_rate(std::string_view text);
/// Returns bytes. Units: B (the default), kB, MB, GB, TB, KiB, MiB, GiB, TiB.
uint64_t parse_size(std::string_view text);
/// Like parse_size(), but a plain integer may be as large as a stream.
uint64_t parse_offset(std::string_view text);
/// Units: ns, us, ms, s, m, h, d.
Duration parse_duration(std::string_view text);
/// Returns a fraction between 0 and 1: 0.5 for "50%".
double parse_percentage(std::string_view text);

std::string format_rate(Rate rate);
std::string format_size(uint64_t byte_count);
std::string format_duration(Duration duration);
std::string format_percentage(double fraction);

}  // namespace treecast
