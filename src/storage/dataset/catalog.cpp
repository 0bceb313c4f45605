#include "storage/dataset/catalog.h"

#include "storage/dataset/dataset_layout.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/io_error.h"
#include "treecast/error.h"

namespace treecast {
namespace {

std::optional<std::string> read_linked_label(FileSystem& file_system, const Path& link) try {
  const std::optional<FileStatus> status = file_system.get_status(link);
  if (!status || status->type != FileType::kSymlink) return std::nullopt;
  const std::string target = file_system.read_symlink(link);
  const std::string label = Path(target).filename();
  return is_valid_label(label) && target == DatasetLayout::get_link_target(label) ? std::optional(label) : std::nullopt;
} catch (const IoError& error) {
  if (error.error_number != ENOENT) throw;
  return std::nullopt;  // The receiver has just renamed or removed the link.
}

void extend_file(FileSystem& file_system, const Path& path) {
  const std::unique_ptr<File> file = file_system.open_file(path, OpenMode::kWrite);
  file->resize(file->get_status().size + 1);
}

}  // namespace

Catalog::Catalog(FileSystem& file_system, Path data_directory)
    : file_system_(file_system), data_directory_(std::move(data_directory)) {}

std::vector<std::string> Catalog::list_datasets() const {
  std::vector<std::string> names = file_system_.list_directory(DatasetLayout::get_datasets_directory(data_directory_));
  std::erase_if(names, [](const std::string& name) { return !is_valid_label(name); });
  return names;
}

std::vector<PublishedVersion> Catalog::list_versions(const std::string& name) const {
  const DatasetLayout layout(data_directory_, name);
  std::vector<PublishedVersion> versions;
  for (const std::string& label : file_system_.list_directory(layout.get_versions_directory())) {
    if (!is_valid_label(label)) continue;
    if (std::optional<PublishedVersion> version = find_version(name, label)) versions.push_back(std::move(*version));
  }
  std::sort(versions.begin(), versions.end(), [](const PublishedVersion& left, const PublishedVersion& right) {
    return left.record.sequence_number < right.record.sequence_number;
  });
  return versions;
}

std::optional<PublishedVersion> Catalog::find_version(const std::string& name,
                                                      const std::optional<std::string>& label) const {
  const DatasetLayout layout(data_directory_, name);
  const std::optional<std::string> current_label = read_linked_label(file_system_, layout.get_current_link());
  if (!label && !current_label) return std::nullopt;
  const std::string& selected_label = label ? *label : *current_label;
  const Path directory = layout.get_version_directory(selected_label);
  const auto record = file_system_.get_status(directory)
                          ? load_record_if_readable<VersionRecord>(file_system_, layout.get_record_path(selected_label))
                          : std::nullopt;
  if (!record || record->transfer.version != selected_label) {
    // A publication may have switched `current` and cleaned up its previous target.
    return label || is_current(name, selected_label) ? std::nullopt : find_version(name, label);
  }
  return PublishedVersion{
      .record = *record,
      .directory = directory,
      .is_current = selected_label == current_label,
      .is_damaged = file_system_.get_status(layout.get_damage_mark_path(selected_label)).has_value(),
      .has_conflict = file_system_.get_status(layout.get_conflict_mark_path(selected_label)).has_value(),
      .is_hook_pending = file_system_.get_status(layout.get_hook_mark_path(selected_label)).has_value()};
}

bool Catalog::has_record_file(const std::string& name, const std::string& label) const {
  const DatasetLayout layout(data_directory_, name);
  return file_system_.get_status(layout.get_version_directory(label)) &&
         file_system_.get_status(layout.get_record_path(label));
}

bool Catalog::is_current(const std::string& name, const std::string& label) const {
  return read_linked_label(file_system_, DatasetLayout(data_directory_, name).get_current_link()) == label;
}

bool Catalog::is_next(const std::string& name, const std::string& label) const {
  return read_linked_label(file_system_, DatasetLayout(data_directory_, name).get_next_link()) == label;
}

std::optional<PublishedVersion> Catalog::find_usable_version(const std::string& name,
                                                             const std::optional<std::string>& label,
                                                             const std::optional<Digest>& checksum) const {
  const auto is_usable = [&](const PublishedVersion& version) {
    return !version.is_damaged && (checksum ? version.record.checksum == *checksum : !version.has_conflict) &&
           !is_next(name, version.record.transfer.version);
  };
  if (checksum && !label) {
    const std::vector<PublishedVersion> versions = list_versions(name);
    const auto newest = std::find_if(versions.rbegin(), versions.rend(), is_usable);
    return newest != versions.rend() ? std::optional(*newest) : std::nullopt;
  }
  const std::optional<PublishedVersion> version = find_version(name, label);
  return version && is_usable(*version) ? version : std::nullopt;
}

std::optional<VersionHold> Catalog::hold_version(const std::string& name, const std::optional<std::string>& label,
                                                 const std::optional<Digest>& checksum) const {
  std::optional<std::string> failed_label;
  while (const std::optional<PublishedVersion> version = find_usable_version(name, label, checksum)) {
    // Clean-up may take the selected version after a publication has made another one match.
    const std::string& selected_label = version->record.transfer.version;
    if (selected_label == failed_label) break;
    if (std::optional<VersionHold> hold = try_hold_version(name, selected_label, checksum)) return hold;
    failed_label = selected_label;
  }
  return std::nullopt;
}

std::optional<VersionHold> Catalog::try_hold_version(const std::string& name, const std::string& label,
                                                     const std::optional<Digest>& checksum) const try {
  const DatasetLayout layout(data_directory_, name);
  const auto lock_shared = [&](const Path& path) {
    std::unique_ptr<File> file = file_system_.open_file(path, OpenMode::kRead);
    return file->try_lock_record(LockMode::kShared) ? std::move(file) : nullptr;
  };
  std::unique_ptr<File> label_lock = lock_shared(layout.get_label_directory(label));
  // Clean-up locks the record exclusively, and then tests the label's lock. It may have done so before it was taken.
  if (!lock_shared(layout.get_record_path(label))) return std::nullopt;
  const std::optional<PublishedVersion> version = find_usable_version(name, label, checksum);
  if (!version) return std::nullopt;
  VersionHold hold{*version, std::move(label_lock)};
  try {
    hold.directory_lock = lock_shared(version->directory);
  } catch (const IoError& error) {
    if (error.error_number != EACCES) throw;  // A user who cannot list the directory holds only the label.
  }
  return hold;
} catch (const IoError& error) {
  if (error.error_number != ENOENT) throw;
  return std::nullopt;  // The receiver has just withdrawn the version.
}

// Each call extends the mark, so that a repair in progress can tell that new damage was reported.
void Catalog::mark_damaged(const std::string& name, const std::string& label, bool raises_count) const {
  const DatasetLayout layout(data_directory_, name);
  const Path path = layout.get_damage_mark_path(label);
  try {
    // The receiver creates the counter before it stages files, so it owns the file, and this needs no free space.
    const Path counter_path = layout.get_damage_counter_path();
    if (raises_count && file_system_.get_status(counter_path)) extend_file(file_system_, counter_path);
    create_directories(file_system_, path.parent_path());
    extend_file(file_system_, path);
    file_system_.sync_paths(std::array{path, path.parent_path()});
  } catch (const Error&) {
    if (const std::optional<PublishedVersion> version = find_version(name, label)) {
      const Path snapshot_path = layout.get_snapshot_path(version->record.transfer.id);
      file_system_.remove(snapshot_path);
      file_system_.sync_directory(snapshot_path.parent_path());
    }
    throw;
  }
}

uint64_t Catalog::get_damage_count(const std::string& name) const {
  return file_system_.get_status(DatasetLayout(data_directory_, name).get_damage_counter_path())
      .value_or(FileStatus())
      .size;
}

void Catalog::clear_pending_hook(const std::string& name, const std::string& label) const {
  const Path path = DatasetLayout(data_directory_, name).get_hook_mark_path(label);
  file_system_.remove(path);
  file_system_.sync_directory(path.parent_path());
}

}  // namespace treecast
