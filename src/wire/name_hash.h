#pragma once

#include <string_view>

#include "base/codec.h"

namespace treecast {

/// Stands for a member's name in an offer, which must fit the smallest packet. Ignores the case of ASCII letters.
struct NameHash {
  uint64_t whole_name = 0;
  uint64_t first_label = 0;  ///< Of the part before the first period.

  static NameHash compute(std::string_view name);
  void visit_fields(auto& visit) { visit(Fixed{whole_name}, Fixed{first_label}); }
};

}  // namespace treecast
