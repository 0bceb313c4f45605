#include "storage/fs/posix_access.h"

#include <endian.h>
#include <grp.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/xattr.h>

#include <cstring>
#include <fstream>

#include "storage/fs/io_error.h"
#include "storage/fs/nfs4_acl.h"

namespace treecast {
namespace {

constexpr char kAclAttributeName[] = "system.posix_acl_access";
constexpr char kNfs4AclAttributeName[] = "system.nfs4_acl";

struct Group {
  std::string name;
  uint32_t id = 0;
};

/// `look_up` is getgrgid_r or getgrnam_r.
std::optional<Group> find_group(const auto& look_up, const auto& key) {
  group entry{};
  group* result = nullptr;
  std::vector<char> buffer(16 * kKiB);
  int error_number = 0;
  while ((error_number = look_up(key, &entry, buffer.data(), buffer.size(), &result)) == ERANGE)
    buffer.resize(2 * buffer.size());
  // The result is that of the last service in nsswitch.conf, which hides an error of the service "files".
  if (result == nullptr && error_number == 0 && !std::ifstream("/etc/group")) error_number = errno;
  // getgrnam(3): ENOENT and ESRCH also mean "not found", as on a host without a group database.
  if (error_number != 0 && error_number != ENOENT && error_number != ESRCH) {
    throw Error(fmt::format("cannot look up the group {}: {}", key, std::generic_category().message(error_number)));
  }
  return result ? std::optional(Group{entry.gr_name, entry.gr_gid}) : std::nullopt;
}

std::vector<posix_acl_xattr_entry> read_acl(const Path& path) {
  if (!has_posix_acl(path)) return {};
  Bytes bytes(XATTR_SIZE_MAX);
  const ssize_t size = getxattr(path.c_str(), kAclAttributeName, bytes.data(), bytes.size());
  constexpr ssize_t kHeaderSize = sizeof(posix_acl_xattr_header);
  if (check_io_result(size, "read the ACL of", path) <= kHeaderSize) return {};
  std::vector<posix_acl_xattr_entry> entries((size - kHeaderSize) / sizeof(posix_acl_xattr_entry));
  std::memcpy(entries.data(), &bytes[kHeaderSize], std::span(entries).size_bytes());
  return entries;
}

uint32_t read_nfs4_mode_mask(const Path& path) {
  const ssize_t size = getxattr(path.c_str(), kNfs4AclAttributeName, nullptr, 0);
  if (size == 0 || (size < 0 && (errno == ENODATA || errno == ENOTSUP))) return 0777;
  Bytes bytes(XATTR_SIZE_MAX);
  bytes.resize(check_io_result(getxattr(path.c_str(), kNfs4AclAttributeName, bytes.data(), bytes.size()),
                               "read the ACL of", path));
  const std::optional<uint32_t> mask = compute_nfs4_mode_mask(bytes);
  if (!mask) throw Error(fmt::format("the NFSv4 ACL of {:?} is malformed", path.string()));
  return *mask;
}

}  // namespace

std::optional<std::string> find_posix_group_name(uint32_t group_id) {
  const std::optional<Group> entry = find_group(getgrgid_r, group_id);
  return entry ? std::optional(entry->name) : std::nullopt;
}

std::optional<uint32_t> find_posix_group_id(const std::string& name) {
  const std::optional<Group> entry = find_group(getgrnam_r, name.c_str());
  return entry ? std::optional(entry->id) : std::nullopt;
}

bool has_posix_acl(const Path& path) {
  if (getxattr(path.c_str(), kAclAttributeName, nullptr, 0) >= 0) return true;
  if (errno != ENODATA && errno != ENOTSUP) throw_io_error("read the ACL of", path, errno);
  return false;
}

void remove_posix_acl(const Path& path) {
  if (has_posix_acl(path)) check_io_result(removexattr(path.c_str(), kAclAttributeName), "remove the ACL of", path);
}

// acl(5): the mode's group bits are the mask, not the owning group's permissions. A named entry can also deny what the
// owning group or other users have, and a copy without that entry must then deny it to all of them.
uint32_t read_posix_acl_mode_mask(const Path& path) {
  uint32_t group_bits = 07;
  uint32_t other_bits = 07;
  for (const posix_acl_xattr_entry& entry : read_acl(path)) {
    const uint16_t tag = le16toh(entry.e_tag);
    if (tag == ACL_USER || tag == ACL_GROUP_OBJ) group_bits &= le16toh(entry.e_perm);
    if (tag == ACL_USER || tag == ACL_GROUP || tag == ACL_MASK) other_bits &= le16toh(entry.e_perm);
  }
  return (0700 | group_bits << 3 | other_bits) & read_nfs4_mode_mask(path);
}

}  // namespace treecast
