#include "treecast/keys.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/hex.h"
#include "crypto/follower_key.h"
#include "crypto/host_key_file.h"
#include "crypto/keys.h"
#include "crypto/random.h"
#include "net/descriptor.h"
#include "runtime/input_file.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"
#include "topology/roster.h"
#include "treecast/error.h"

namespace treecast {
namespace {

void require_new_path(const Path& path) {
  if (get_posix_file_system().get_status(path))
    throw UsageError(fmt::format("{} already exists, and keys are never overwritten", path.string()));
}

void write_key_file(const Path& path, const std::string& text) {
  // The mode is set at creation, so that no other user can ever open the file.
  const Descriptor created(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600),
                           "create " + path.string());
  const std::unique_ptr<File> file = get_posix_file_system().open_file(path, OpenMode::kWrite);
  file->write(0, as_bytes(text));
  file->sync();
}

void write_named_key_file(const Path& output_directory, std::string_view option, const std::string& name,
                          const std::string& text) {
  if (name.empty() || name.size() > kMaxMemberNameSize || name.find('/') != std::string::npos) {
    throw UsageError(fmt::format("{} {:?} must have 1 to {} bytes and no '/', because it names the key file", option,
                                 name, kMaxMemberNameSize));
  }
  const Path path = output_directory / (name + ".key");
  require_new_path(path);
  create_directories(get_posix_file_system(), output_directory);
  write_key_file(path, text);
  get_posix_file_system().sync_directory(output_directory);
}

}  // namespace

void create_cluster_keys(const std::filesystem::path& output_directory,
                         const std::vector<std::string>& scope_patterns) {
  const SenderKey key = generate_sender_key(parse_key_scope(scope_patterns));
  FileSystem& file_system = get_posix_file_system();
  const Path sender_path = output_directory / "sender.key";
  const Path receiver_path = output_directory / "receiver.key";
  for (const Path& path : {sender_path, receiver_path}) require_new_path(path);
  create_directories(file_system, output_directory);
  write_key_file(sender_path, format_sender_key(key));
  write_key_file(receiver_path, format_receiver_key(derive_receiver_key(key)));
  file_system.sync_directory(output_directory);
}

std::string create_host_key(const std::filesystem::path& output_directory, const std::string& member_name) {
  const auto seed = generate_random<SigningSeed>();
  write_named_key_file(output_directory, "--member", member_name, format_host_key(seed));
  return format_hex(Signer(seed).get_public_key());
}

std::string create_follower_key(const std::filesystem::path& output_directory, const std::string& name,
                                const std::filesystem::path& key_file, const std::vector<std::string>& scope_patterns) {
  const auto seed = generate_random<SigningSeed>();
  const ScopedKey admission{Signer(seed).get_public_key(), parse_key_scope(scope_patterns)};
  std::string text = "# " + format_follower_admission(admission);
  for (const ReceiverKey& key : parse_key_file(key_file, parse_keys_of_either_kind))
    text += format_follower_key({derive_follower_key(key).sender, seed});
  write_named_key_file(output_directory, "--follower", name, text);
  return format_follower_admission(admission);
}

}  // namespace treecast
