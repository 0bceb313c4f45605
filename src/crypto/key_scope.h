#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace treecast {

/// The dataset and stream names for which a sender key is valid. See docs/security.md.
struct KeyScope {
  std::vector<std::string> patterns;  ///< Globs of fnmatch(3). A key without any is valid for every name.

  bool is_limited() const { return !patterns.empty(); }
  bool contains(const std::string& name) const;
  bool operator==(const KeyScope&) const = default;
};

/// Sorts `patterns` and drops duplicates. Throws UsageError for too many, or for one that is no glob of a name's
/// characters. The message omits that pattern, which may be key material in a damaged file.
KeyScope parse_key_scope(std::vector<std::string> patterns);

}  // namespace treecast
