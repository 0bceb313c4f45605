#pragma once

// Checks for mistakes in a roster that a person wrote. Each throws UsageError that names two conflicting lines.

#include "topology/roster.h"

namespace treecast {

/// Returns the Unicode normalization form NFC, which makes equal the encodings of one text. Leaves invalid UTF-8.
std::string compose_characters(std::string_view text);

/// Refuses two sites, or two racks of one site, that differ only in letter case, Unicode normalization, separators or
/// leading zeros.
void check_label_spellings(const std::vector<RosterRow>& rows);

}  // namespace treecast
