#pragma once

#include <gmock/gmock.h>

#include "sim/fuzz/violation.h"

namespace treecast::sim {

/// A strict expected failure: `action` must violate the check `check_name` while journal/bugs/`slug`.md is open.
inline void expect_open_bug(std::string_view slug, const std::string& check_name, const std::function<void()>& action) {
  try {
    action();
    ADD_FAILURE() << "the open bug " << slug << " did not show; if it is fixed, remove expect_open_bug()";
  } catch (const Violation& violation) {
    EXPECT_THAT(violation.what(), testing::StartsWith(check_name + ":")) << slug;
  }
}

}  // namespace treecast::sim
