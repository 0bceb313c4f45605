#pragma once

#include <system_error>

#include "treecast/error.h"

namespace treecast {

/// Returns `action()`. Throws Error in place of std::system_error, which the start of a thread throws at the limit.
auto convert_system_errors(const auto& action) try { return action(); } catch (const std::system_error& error) {
  throw Error(error.what());
}

}  // namespace treecast
