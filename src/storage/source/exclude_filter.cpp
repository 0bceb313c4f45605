// fnmatch(3) cannot combine "*", which stops at a slash, with "**", which does not. It evaluates the bracket
// expressions, and a nondeterministic automaton the rest.

#include "storage/source/exclude_filter.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>

#include "storage/log/manifest.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// Returns the size of the bracket expression that `glob` starts with, or 0 if it is not closed.
size_t find_bracket_size(std::string_view glob) {
  const size_t first_index = glob.starts_with("[!") || glob.starts_with("[^") ? 2 : 1;
  for (size_t index = first_index; index < glob.size(); ++index) {
    if (glob[index] == ']' && index > first_index) return index + 1;
    if (glob[index] == '\\') {
      ++index;
    } else if (glob.substr(index).starts_with("[:")) {
      const size_t class_end = glob.find(']', index + 3);
      if (class_end != std::string_view::npos && glob[class_end - 1] == ':') index = class_end;
    }
  }
  return 0;
}

std::bitset<256> list_matching_bytes(const std::string& glob) {
  std::bitset<256> bytes;
  for (size_t byte = 1; byte < bytes.size(); ++byte) {
    const std::array text{static_cast<char>(byte), '\0'};
    bytes[byte] = fnmatch(glob.c_str(), text.data(), FNM_PATHNAME) == 0;
  }
  return bytes;
}

}  // namespace

ExcludeFilter::ExcludeFilter(const std::vector<std::vector<std::string>>& lists) {
  for (const std::vector<std::string>& patterns : lists) {
    std::vector<Rule>& rules = rule_lists_.emplace_back();
    for (const std::string& pattern : patterns) {
      if (pattern.size() > kMaxEntryPathSize) {
        throw UsageError(
            fmt::format("--exclude: length {} exceeds the limit of {}", pattern.size(), kMaxEntryPathSize));
      }
      if (pattern == "!") {
        rules.clear();
      } else {
        rules.push_back(parse_rule(pattern));
      }
    }
  }
}

bool ExcludeFilter::is_excluded(std::string_view path, bool is_directory) const {
  const auto matches_entry = [&](const Rule& rule) {
    return (is_directory || !rule.requires_directory) &&
           match_tokens(rule.tokens, fmt::format("/{}{}", path, rule.appends_slash && is_directory ? "/" : ""));
  };
  return std::ranges::any_of(rule_lists_, [&](const std::vector<Rule>& rules) {
    const auto rule = std::ranges::find_if(rules, matches_entry);
    return rule != rules.end() && !rule->is_inclusion;
  });
}

ExcludeFilter::Rule ExcludeFilter::parse_rule(std::string_view pattern) {
  Rule rule{.is_inclusion = pattern.starts_with("+ ")};
  if (rule.is_inclusion || pattern.starts_with("- ")) pattern.remove_prefix(2);
  rule.requires_directory = pattern.ends_with('/');
  if (rule.requires_directory) pattern.remove_suffix(1);
  rule.appends_slash = pattern.ends_with("***");
  if (!pattern.starts_with('/') && !pattern.starts_with("**")) append_tokens("**/", rule.tokens);
  append_tokens(pattern, rule.tokens);
  return rule;
}

void ExcludeFilter::append_tokens(std::string_view glob, std::vector<Token>& tokens) {
  const bool has_escapes = glob.find_first_of("*?[") != std::string_view::npos;
  for (std::string_view rest = glob; !rest.empty();) {
    size_t size = 1;
    Token token;
    if (rest[0] == '*') {
      size = std::min(rest.find_first_not_of('*'), rest.size());
      token.bytes.set().set('/', size > 1);
      token.is_repeated = true;
    } else if (rest[0] == '?' || rest[0] == '[') {
      if (rest[0] == '[') size = find_bracket_size(rest);
      if (size == 0) throw UsageError(fmt::format("--exclude {:?}: '[' has no matching ']'", glob));
      token.bytes = list_matching_bytes(std::string(rest.substr(0, size)));
    } else {
      if (rest[0] == '\\' && has_escapes) size = 2;
      if (size > rest.size()) throw UsageError(fmt::format("--exclude {:?}: the last backslash escapes nothing", glob));
      token.bytes.set(static_cast<uint8_t>(rest[size - 1]));
    }
    tokens.push_back(token);
    rest.remove_prefix(size);
  }
}

bool ExcludeFilter::match_tokens(const std::vector<Token>& tokens, std::string_view text) {
  // Element N is 1 if the tokens so far match the first N bytes of `text`.
  std::vector<uint8_t> is_matched(text.size() + 1);
  is_matched[0] = 1;
  for (const Token& token : tokens) {
    const auto can_extend = [&](size_t size) {
      return is_matched[size] && token.bytes[static_cast<uint8_t>(text[size])];
    };
    if (token.is_repeated) {
      for (size_t size = 0; size < text.size(); ++size) is_matched[size + 1] |= can_extend(size);
    } else {
      for (size_t size = text.size(); size > 0; --size) is_matched[size] = can_extend(size - 1);
      is_matched[0] = 0;
    }
  }
  return is_matched.back() != 0;
}

}  // namespace treecast
