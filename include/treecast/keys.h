#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace treecast {

/// Writes a new cluster's sender.key and receiver.key, with mode 0600, into `output_directory`, which is created if
/// necessary. With `scope_patterns`, the key is valid only for the dataset and stream names that match one of those
/// globs. Throws UsageError if either file exists, or a pattern is invalid.
void create_cluster_keys(const std::filesystem::path& output_directory,
                         const std::vector<std::string>& scope_patterns = {});

/// Writes a new host key to `output_directory`/`member_name`.key in the same way. Returns its public key, for the
/// roster's column public_key.
std::string create_host_key(const std::filesystem::path& output_directory, const std::string& member_name);

}  // namespace treecast
