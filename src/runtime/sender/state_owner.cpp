#include "runtime/sender/state_owner.h"

#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include "runtime/naming.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// The owner is not root on NFS with root_squash, or on a mount with the option uid.
uint32_t find_new_file_owner(FileSystem& file_system, const Path& directory) {
  const Path path = directory / fmt::format(".owner-{}.tmp", getpid());
  file_system.open_file(path, OpenMode::kWritePrivate);
  const uint32_t owner_id = file_system.get_status(path).value_or(FileStatus{}).owner_id;
  file_system.remove(path);
  return owner_id;
}

}  // namespace

void check_state_owner(const Path& state_directory, TransferKind kind, const std::string& name) {
  if (geteuid() != 0 || !is_valid_label(name)) return;
  FileSystem& file_system = get_posix_file_system();
  const Path kind_directory = state_directory / (get_kind_name(kind) + "s");
  for (const Path& directory : {kind_directory / name, kind_directory, state_directory}) {
    const std::optional<FileStatus> status = file_system.get_status(directory / ".");  // Follows a symbolic link.
    if (!status) continue;
    if (status->owner_id == 0 || status->owner_id == find_new_file_owner(file_system, directory)) return;
    const passwd* user = getpwuid(status->owner_id);
    throw UsageError(
        fmt::format("--state-dir {0:?} belongs to user {1}, who could not remove the files that root creates; run the "
                    "command with `runuser --user {1} --`",
                    state_directory.string(), user ? user->pw_name : std::to_string(status->owner_id)));
  }
}

}  // namespace treecast
