#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <system_error>

#include "storage/fs/file_system.h"
#include "treecast/error.h"

namespace treecast {

/// A failed system call.
struct IoError : Error {
  IoError(const std::string& message, int number) : Error(message), error_number(number) {}

  int error_number;
};

/// True if the path, its type or its permissions cause the error, so that a retry would fail in the same way.
constexpr bool is_path_error(int error_number) {
  return error_number == ENOENT || error_number == ENOTDIR || error_number == EISDIR || error_number == EACCES ||
         error_number == EPERM || error_number == ELOOP || error_number == ENAMETOOLONG || error_number == ENXIO;
}

constexpr bool is_permission_error(int error_number) { return error_number == EACCES || error_number == EPERM; }

/// True if the process lacked descriptors or memory, which says nothing about the stored data.
inline bool is_resource_error(const Error& error) {
  const auto* io_error = dynamic_cast<const IoError*>(&error);
  return io_error != nullptr &&
         (io_error->error_number == EMFILE || io_error->error_number == ENFILE || io_error->error_number == ENOMEM);
}

/// Throws IoError with the message "cannot ACTION PATH: REASON".
[[noreturn]] inline void throw_io_error(std::string_view action, const Path& path, int error_number) {
  throw IoError(fmt::format("cannot {} {}: {}", action, path.string(), std::generic_category().message(error_number)),
                error_number);
}

/// Returns the result of a system call, or throws for errno if it is negative.
template <typename Result>
Result check_io_result(Result result, std::string_view action, const Path& path) {
  if (result < 0) throw_io_error(action, path, errno);
  return result;
}

}  // namespace treecast
