#pragma once

#include <fmt/format.h>

#include <filesystem>

#include "treecast/error.h"

namespace treecast {

/// Reads a file or a pipe. Throws UsageError if it is unreadable or larger than 64 MiB.
std::string read_input_file(const std::filesystem::path& path);

/// Returns parse(contents of `path`). A UsageError is prefixed with `description` and the path.
auto parse_input_file(std::string_view description, const std::filesystem::path& path, const auto& parse) {
  try {
    return parse(read_input_file(path));
  } catch (const UsageError& error) {
    throw UsageError(fmt::format("{} {}: {}", description, path.string(), error.what()));
  }
}

}  // namespace treecast
