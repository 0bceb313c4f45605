#include "storage/migration/format_check.h"

#include <set>

#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

void require_known_file_format(FileSystem& file_system, const Path& path) try {
  std::array<uint8_t, 4> magic{};
  file_system.open_file(path, OpenMode::kRead)->read(0, magic);
  std::ignore = unwrap_record(magic, path);
} catch (const UnknownFormatError&) {
  // Only the whole record shows whether its version byte is damaged.
  std::ignore = unwrap_record(read_file(file_system, path).value_or(Bytes()), path);
}

}  // namespace

void require_known_formats(FileSystem& file_system, const Path& path) {
  static const std::set<std::string> kDirectoriesOfUserFiles{"versions", "staging", "trash", "marks"};
  try {
    const FileType type = file_system.get_status(path).value_or(FileStatus{FileType::kOther}).type;
    if (type == FileType::kRegular) {
      require_known_file_format(file_system, path);
    } else if (type == FileType::kDirectory) {
      for (const std::string& name : file_system.list_directory(path)) {
        if (!kDirectoriesOfUserFiles.contains(name)) require_known_formats(file_system, path / name);
      }
    }
  } catch (const UnknownFormatError&) {
    throw;
  } catch (const Error&) {
    // The transfer that needs an unreadable file reports or repairs it.
  }
}

}  // namespace treecast
