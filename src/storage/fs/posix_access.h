#pragma once

// The group database and access control lists. See the functions of the same names in FileSystem.

#include "storage/fs/file_system.h"

namespace treecast {

std::optional<std::string> find_posix_group_name(uint32_t group_id);
std::optional<uint32_t> find_posix_group_id(const std::string& name);
bool has_posix_acl(const Path& path);
void remove_posix_acl(const Path& path);
uint32_t read_posix_acl_mode_mask(const Path& path);

}  // namespace treecast
