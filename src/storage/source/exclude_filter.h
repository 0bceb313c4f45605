#pragma once

#include <bitset>
#include <string>
#include <vector>

namespace treecast {

/// Lists of --exclude patterns, each with the meaning that it has in `rsync -a SOURCE/ DESTINATION`. An entry is
/// excluded if any list excludes it, so a "+ " or "!" pattern affects only its own list.
class ExcludeFilter {
 public:
  /// Throws UsageError for a malformed or overlong pattern.
  explicit ExcludeFilter(const std::vector<std::vector<std::string>>& lists);

  /// `path` is relative to the dataset's root. Does not consider whether an ancestor is excluded.
  bool is_excluded(std::string_view path, bool is_directory) const;

 private:
  /// Matches one byte of a set, or any number of them.
  struct Token {
    std::bitset<256> bytes;
    bool is_repeated = false;
  };
  struct Rule {
    std::vector<Token> tokens;  ///< Match the whole path, with a leading slash.
    bool is_inclusion = false;
    bool requires_directory = false;
    bool appends_slash = false;  ///< To a directory's path, so that "name/***" matches the directory itself.
  };

  static Rule parse_rule(std::string_view pattern);
  static void append_tokens(std::string_view glob, std::vector<Token>& tokens);
  static bool match_tokens(const std::vector<Token>& tokens, std::string_view text);

  std::vector<std::vector<Rule>> rule_lists_;
};

}  // namespace treecast
