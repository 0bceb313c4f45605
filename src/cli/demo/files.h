#pragma once

// The demo's files. Copies are compared byte by byte, independently of treecast's own verification.

#include <filesystem>
#include <optional>
#include <string_view>

namespace treecast {

/// Creates `path` if it does not exist.
void append_to_file(const std::filesystem::path& path, std::string_view contents);
void generate_random_file(const std::filesystem::path& path, uint64_t byte_count);
/// Creates `directory` with random files of very different sizes, `byte_count` in total.
void generate_random_dataset(const std::filesystem::path& directory, uint64_t byte_count);

/// Returns the size of the file `path`, or of all regular files under the directory `path`.
uint64_t count_file_bytes(const std::filesystem::path& path);
/// Returns the first path at or under `copy` that is missing, extra, or different from its counterpart in `source`.
/// Follows no symbolic link.
std::optional<std::filesystem::path> find_difference(const std::filesystem::path& source,
                                                     const std::filesystem::path& copy);

}  // namespace treecast
