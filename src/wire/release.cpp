#include "wire/release.h"

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <optional>

namespace treecast {
namespace {

struct Release {
  uint32_t major = 0;
  uint32_t minor = 0;
};

std::optional<Release> parse_release(std::string_view text) {
  Release release;
  const char* const end = text.data() + text.size();
  const auto [separator, error] = std::from_chars(text.data(), end, release.major);
  if (error != std::errc() || separator == end || *separator != '.') return std::nullopt;
  if (std::from_chars(separator + 1, end, release.minor).ec != std::errc()) return std::nullopt;
  return release;
}

}  // namespace

bool are_adjacent_releases(std::string_view first, std::string_view second) {
  const std::optional<Release> left = parse_release(first);
  const std::optional<Release> right = parse_release(second);
  if (!left || !right) return first == second;
  return left->major == right->major && std::max(left->minor, right->minor) - std::min(left->minor, right->minor) <= 1;
}

}  // namespace treecast
