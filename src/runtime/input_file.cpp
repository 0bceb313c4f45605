#include "runtime/input_file.h"

#include <cstring>
#include <fstream>

#include "base/bytes.h"
#include "runtime/log.h"
#include "storage/fs/io_error.h"

namespace treecast {

void throw_option_path_error(std::string_view context, int error_number) {
  const std::string message = fmt::format("{}: {}", context, std::strerror(error_number));
  if (is_path_error(error_number) || error_number == EROFS || error_number == ENOEXEC) throw UsageError(message);
  throw IoError(message, error_number);
}

std::string read_input_file(const std::filesystem::path& path) {
  constexpr size_t kMaxFileSize = 64 * kMiB;
  std::ifstream file(path, std::ios::binary);
  std::string contents;
  std::array<char, 16 * kKiB> buffer;
  while (file) {
    file.read(buffer.data(), buffer.size());
    contents.append(buffer.data(), static_cast<size_t>(file.gcount()));
    if (contents.size() > kMaxFileSize) throw UsageError(fmt::format("larger than {} MiB", kMaxFileSize / kMiB));
  }
  if (file.eof()) return contents;
  if (is_path_error(errno)) throw UsageError(std::strerror(errno));
  throw_io_error("read", path, errno);
}

void require_regular_file(std::string_view description, const std::filesystem::path& path) {
  std::error_code error;
  if (is_regular_file(path, error)) return;
  const std::string context = fmt::format("{} {}", description, path.string());
  if (error) throw_option_path_error(context, error.value());
  throw UsageError(context + ": not a regular file");
}

void warn_if_world_readable(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (!is_regular_file(status) || (status.permissions() & perms::others_read) == perms::none) return;
  write_log(LogSeverity::kWarning, fmt::format("{} is readable by all users; set its mode to 0600", path.string()));
}

}  // namespace treecast
