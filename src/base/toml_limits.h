#pragma once

#include <string>
#include <string_view>

namespace treecast {

/// Throws UsageError if `text` exceeds `max_size` bytes, or could nest tables so deeply that toml++ would overflow the
/// stack. Call before toml::parse, whose time is quadratic in the number of dotted keys.
void check_toml_limits(std::string_view text, size_t max_size);

/// Returns `key` in lower case, with hyphens for underscores.
std::string normalize_toml_key(std::string_view key);

}  // namespace treecast
