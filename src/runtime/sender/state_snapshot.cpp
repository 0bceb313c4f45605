#include "runtime/sender/state_snapshot.h"

#include <fcntl.h>

#include "storage/fs/file_operations.h"
#include "storage/fs/io_error.h"
#include "storage/fs/posix_file_system.h"
#include "storage/source/source_history.h"

namespace treecast {
namespace {

/// The header files of the complete logs other than the current one.
std::vector<Path> list_read_only_paths(FileSystem& file_system, const Path& directory) {
  const auto record = load_record<TransferRecord>(file_system, directory / "transfer").value_or(TransferRecord{});
  std::vector<Path> paths;
  for (const TransferId id : record.delivered_ids) {
    if (id != record.identity.id && load_log_summary(file_system, directory, id))
      paths.push_back(get_header_path(directory, id));
  }
  return paths;
}

}  // namespace

StateSnapshot::StateSnapshot(const Path& state_directory, const std::string& name, const Path& destination)
    : file_system_(get_posix_file_system()) {
  check_label("name", name);
  check_not_data_directory(file_system_, state_directory, TransferKind::kDataset, name);
  const Path source = state_directory / "datasets" / name;
  const Path target = destination / "datasets" / name;
  // A sender replaces the transfer record before it deletes the logs that the previous record refers to.
  std::optional<Bytes> record;
  do {
    record = read_file(file_system_, source / "transfer");
    remove_recursively(file_system_, target);
    std::filesystem::create_directories(target);
    linked_files_.clear();
    read_only_paths_ = list_read_only_paths(file_system_, source);
    for (const std::string& entry_name : file_system_.list_directory(source)) {
      if (entry_name != "reports") copy_entry(source / entry_name, target / entry_name);
    }
  } while (record != read_file(file_system_, source / "transfer"));
}

void StateSnapshot::copy_entry(const Path& source, const Path& target) try {
  const FileType type = file_system_.get_status(source).value_or(FileStatus{FileType::kOther}).type;
  if (type == FileType::kDirectory) {
    file_system_.create_directory(target);
    for (const std::string& name : file_system_.list_directory(source)) copy_entry(source / name, target / name);
  } else if (std::ranges::count(read_only_paths_, source) > 0) {
    const PosixFile& file = linked_files_.emplace_back(source, O_RDONLY);
    file_system_.create_symlink(fmt::format("/proc/self/fd/{}", file.get_descriptor()), target);
  } else if (std::error_code error; type == FileType::kRegular && !copy_file(source, target, error)) {
    throw_io_error("copy " + source.string() + " to", target, error.value());
  }
} catch (const IoError& error) {
  if (error.error_number != ENOENT) throw;
}

}  // namespace treecast
