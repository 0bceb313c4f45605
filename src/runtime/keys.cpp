#include "treecast/keys.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "crypto/keys.h"
#include "net/descriptor.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/error.h"

namespace treecast {
namespace {

void write_key_file(const Path& path, const std::string& text) {
  // The mode is set at creation, so that no other user can ever open the file.
  const Descriptor created(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600),
                           "create " + path.string());
  const std::unique_ptr<File> file = get_posix_file_system().open_file(path, OpenMode::kWrite);
  file->write(0, as_bytes(text));
  file->sync();
}

}  // namespace

void create_cluster_keys(const std::filesystem::path& output_directory,
                         const std::vector<std::string>& scope_patterns) {
  const SenderKey key = generate_sender_key(parse_key_scope(scope_patterns));
  FileSystem& file_system = get_posix_file_system();
  const Path sender_path = output_directory / "sender.key";
  const Path receiver_path = output_directory / "receiver.key";
  for (const Path& path : {sender_path, receiver_path}) {
    if (file_system.get_status(path)) {
      throw UsageError(fmt::format("{} already exists, and keys are never overwritten", path.string()));
    }
  }
  create_directories(file_system, output_directory);
  write_key_file(sender_path, format_sender_key(key));
  write_key_file(receiver_path, format_receiver_key(derive_receiver_key(key)));
  file_system.sync_directory(output_directory);
}

}  // namespace treecast
