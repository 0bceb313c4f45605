#pragma once

#include <string_view>

namespace treecast {

/// True if both software versions begin with MAJOR.MINOR, their majors are equal, and their minors differ by at most 1.
/// From 0.5.0 on, such releases work together. Equal texts always do.
bool are_adjacent_releases(std::string_view first, std::string_view second);

}  // namespace treecast
