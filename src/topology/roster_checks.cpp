#include "topology/roster_checks.h"

#include <fmt/format.h>
#include <unicase.h>
#include <unistr.h>

#include <map>
#include <memory>

#include "treecast/error.h"

namespace treecast {
namespace {

/// Calls a libunistring function that allocates its result. Leaves invalid UTF-8, which has its own error.
std::string convert_text(std::string_view text, const auto& convert) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  if (u8_check(bytes, text.size()) != nullptr) return std::string(text);
  size_t size = 0;
  const std::unique_ptr<uint8_t, decltype(&std::free)> converted(convert(bytes, &size), &std::free);
  if (!converted) throw std::bad_alloc();
  return {converted.get(), converted.get() + size};
}

/// Applies Unicode case folding and the normalization form NFKC.
std::string fold_case(std::string_view text) {
  return convert_text(text, [&](const uint8_t* bytes, size_t* size) {
    return u8_casefold(bytes, text.size(), nullptr, UNINORM_NFKC, nullptr, size);
  });
}

/// Maps "Rack-01" and "rack 1" to one value. Each number is terminated, so "r1-11" and "r11-1" stay distinct.
std::string normalize_label(std::string_view text) {
  const std::string folded_text = fold_case(text);
  std::string_view label = folded_text;
  std::string normalized;
  while (!label.empty()) {
    const std::string_view number = label.substr(0, label.find_first_not_of("0123456789"));
    if (!number.empty()) {
      normalized.append(number, std::min(number.find_first_not_of('0'), number.size() - 1)).append(" ");
    } else if (std::string_view(" \t-_.").find(label.front()) == std::string_view::npos) {
      normalized += label.front();
    }
    label.remove_prefix(std::max<size_t>(number.size(), 1));
  }
  return normalized;
}

void require_same_spelling(std::string_view column, std::string RosterRow::*field, const RosterRow& first,
                           const RosterRow& row) {
  if (row.*field == first.*field) return;
  throw UsageError(
      fmt::format("line {}: {} '{}' differs from '{}' of line {} only in letter case, Unicode normalization, "
                  "separators or leading zeros; use one spelling, or distinct names",
                  row.line_number, column, row.*field, first.*field, first.line_number));
}

}  // namespace

std::string compose_characters(std::string_view text) {
  return convert_text(text, [&](const uint8_t* bytes, size_t* size) {
    return u8_normalize(UNINORM_NFC, bytes, text.size(), nullptr, size);
  });
}

void check_label_spellings(const std::vector<RosterRow>& rows) {
  std::map<std::string, const RosterRow*> sites;
  std::map<std::pair<std::string_view, std::string>, const RosterRow*> racks;
  for (const RosterRow& row : rows) {
    const RosterRow* first_of_site = sites.try_emplace(normalize_label(row.site), &row).first->second;
    require_same_spelling("site", &RosterRow::site, *first_of_site, row);
    const RosterRow* first_of_rack = racks.try_emplace({row.site, normalize_label(row.rack)}, &row).first->second;
    require_same_spelling("rack", &RosterRow::rack, *first_of_rack, row);
  }
}

}  // namespace treecast
