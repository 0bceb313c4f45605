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

/// Writes a key that can only read to `output_directory`/`name`.key in the same way, for the followers of the cluster
/// whose receiver.key or sender.key is `key_file`. Returns the line that admits it in a member's key file, for the
/// dataset and stream names that match `scope_patterns`, or for all.
std::string create_follower_key(const std::filesystem::path& output_directory, const std::string& name,
                                const std::filesystem::path& key_file,
                                const std::vector<std::string>& scope_patterns = {});

}  // namespace treecast
