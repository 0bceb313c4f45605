#pragma once

#include <fmt/format.h>

#include <filesystem>

#include "treecast/error.h"

namespace treecast {

/// Throws "`context`: REASON", as a UsageError if only another path can avoid `error_number`, and else as an Error.
[[noreturn]] void throw_option_path_error(std::string_view context, int error_number);

/// Reads a file or a pipe. Throws UsageError if it is missing, inaccessible or larger than 64 MiB, and else Error.
std::string read_input_file(const std::filesystem::path& path);

/// Returns parse(contents of `path`). A UsageError is prefixed with `description` and the path.
auto parse_input_file(std::string_view description, const std::filesystem::path& path, const auto& parse) {
  try {
    return parse(read_input_file(path));
  } catch (const UsageError& error) {
    throw UsageError(fmt::format("{} {}: {}", description, path.string(), error.what()));
  }
}

/// Throws UsageError unless `path` can be read a second time, which a pipe cannot. Throws Error for an I/O error.
void require_regular_file(std::string_view description, const std::filesystem::path& path);

/// Logs a warning if the mode of the regular file `path` lets all users read it.
void warn_if_world_readable(const std::filesystem::path& path);

auto parse_key_file(const std::filesystem::path& path, const auto& parse) {
  auto keys = parse_input_file("--key", path, parse);
  warn_if_world_readable(path);
  return keys;
}

}  // namespace treecast
