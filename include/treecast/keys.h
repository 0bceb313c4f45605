#pragma once

#include <filesystem>

namespace treecast {

/// Writes a new cluster's sender.key and receiver.key, with mode 0600, into `output_directory`, which is created if
/// necessary. Throws UsageError if either file exists.
void create_cluster_keys(const std::filesystem::path& output_directory);

}  // namespace treecast
