#pragma once

#include <cstdio>
#include <cstdlib>

/// Aborts, in every build type, if an internal invariant is violated. External input must never reach a check.
#define TREECAST_CHECK(condition) ((condition) ? void() : ::treecast::fail_check(#condition, __FILE__, __LINE__))

namespace treecast {

[[noreturn]] inline void fail_check(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: invariant violated: %s\n", file, line, condition);
  std::abort();
}

}  // namespace treecast
