#include "crypto/key_scope.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>

#include "treecast/error.h"

namespace treecast {
namespace {

constexpr size_t kMaxPatternCount = 64;
constexpr size_t kMaxPatternSize = 128;
constexpr char kNameCharacters[] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._:+-";

/// Removes the leading characters of `text` that a name may have, and returns their count.
size_t skip_name_characters(std::string_view& text) {
  const size_t count = std::min(text.find_first_not_of(kNameCharacters), text.size());
  text.remove_prefix(count);
  return count;
}

bool skip_character(std::string_view& text, char character) {
  if (!text.starts_with(character)) return false;
  text.remove_prefix(1);
  return true;
}

bool is_valid_pattern(std::string_view pattern) {
  if (pattern.empty() || pattern.size() > kMaxPatternSize) return false;
  while (!pattern.empty()) {
    if (skip_name_characters(pattern) > 0 || skip_character(pattern, '*') || skip_character(pattern, '?')) continue;
    if (!skip_character(pattern, '[')) return false;
    skip_character(pattern, '!');
    if (skip_name_characters(pattern) == 0 || !skip_character(pattern, ']')) return false;
  }
  return true;
}

}  // namespace

bool KeyScope::contains(const std::string& name) const {
  return !is_limited() || std::ranges::any_of(patterns, [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
  });
}

KeyScope parse_key_scope(std::vector<std::string> patterns) {
  if (patterns.size() > kMaxPatternCount) {
    throw UsageError(fmt::format("{} scope patterns; the limit is {}", patterns.size(), kMaxPatternCount));
  }
  if (const auto invalid = std::ranges::find_if_not(patterns, is_valid_pattern); invalid != patterns.end()) {
    throw UsageError(
        fmt::format("scope pattern {} is invalid: expected one glob of 1 to {} characters, made of [A-Za-z0-9._:+-], "
                    "*, ? and [...]",
                    invalid - patterns.begin() + 1, kMaxPatternSize));
  }
  // After a file without its last line feed, `cat` would turn the next key into patterns, which are not secret.
  if (std::ranges::any_of(patterns, [](const std::string& pattern) { return pattern.ends_with("er-key-v1"); }))
    throw UsageError("a scope pattern ends with the label of a key; each key needs a line of its own");
  std::ranges::sort(patterns);
  patterns.erase(std::unique(patterns.begin(), patterns.end()), patterns.end());
  return {std::move(patterns)};
}

}  // namespace treecast
