#include "base/toml_limits.h"

#include <fmt/core.h>

#include <cctype>

#include "base/bytes.h"
#include "treecast/error.h"

namespace treecast {

// A dotted key lies within one line, and toml++ itself limits the nesting of arrays and inline tables.
void check_toml_limits(std::string_view text, size_t max_size) {
  constexpr size_t kMaxPeriodsPerLine = 100;
  if (text.size() > max_size) throw UsageError(fmt::format("larger than {} KiB", max_size / kKiB));
  size_t line_number = 1;
  size_t period_count = 0;
  char previous = 0;
  for (const char character : text) {
    if (character == '\n') {
      ++line_number;
      period_count = 0;
    } else if (character == '.' && previous != '.' && ++period_count > kMaxPeriodsPerLine) {
      throw UsageError(fmt::format("line {}: exceeds the limit of {} periods", line_number, kMaxPeriodsPerLine));
    }
    previous = character;
  }
}

std::string normalize_toml_key(std::string_view key) {
  std::string name(key);
  for (char& character : name)
    character = character == '_' ? '-' : static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
  return name;
}

}  // namespace treecast
