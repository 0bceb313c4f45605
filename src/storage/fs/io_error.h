#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <system_error>

#include "storage/fs/file_system.h"
#include "treecast/error.h"

namespace treecast {

/// Throws Error with the message "cannot ACTION PATH: REASON".
[[noreturn]] inline void throw_io_error(std::string_view action, const Path& path, int error_number) {
  throw Error(fmt::format("cannot {} {}: {}", action, path.string(), std::generic_category().message(error_number)));
}

/// Returns the result of a system call, or throws for errno if it is negative.
template <typename Result>
Result check_io_result(Result result, std::string_view action, const Path& path) {
  if (result < 0) throw_io_error(action, path, errno);
  return result;
}

}  // namespace treecast
